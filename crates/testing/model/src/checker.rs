use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

pub trait Check:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Debug
    + Send
    + Sync
    + 'static
{
    /// Visits every reachable state. Each `always` property must hold, and each `sometimes` property must occur.
    fn assert_holds(self) {
        let checker =
            self.checker().threads(count_threads()).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{:?}: {} states", checker.model(), checker.unique_state_count());
        // A failure ends the search early, so it is reported before any `sometimes` property that is then missing.
        let invariants = checker.model().properties().into_iter();
        let invariants = invariants.filter(|property| property.expectation == Expectation::Always);
        invariants.for_each(|property| checker.assert_no_discovery(property.name));
        checker.assert_properties();
    }

    fn assert_violates(self, property: &'static str) {
        let goal = HasDiscoveries::AnyOf([property].into());
        let checker = self.checker().threads(count_threads()).finish_when(goal).spawn_bfs().join();
        let actions = checker.assert_any_discovery(property).into_actions();
        println!("{:?} violates {property:?}: {actions:?}", checker.model());
    }
}

fn count_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(4))
}
