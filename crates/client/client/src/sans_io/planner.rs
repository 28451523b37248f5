//! The order of the lookups in one operation, and of the key-dependent work between them.
//!
//! A planner never sees a search term. It passes keys to [`Lookup::new`] without reading them, and its steps are the
//! same whether or not key-dependent work has met its deadline.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tpir_table::INDEX_KEY_PREFIX;

use super::deferred::run_deferred_code;
use super::exchange::ExchangeEventKind;
use super::floor::Reservation;
use super::relayed::{PreparedQuery, RelayExchange, RelayRequest, RelayedFetch, RelayedStep};
use super::title_search::count_lookups;
use super::{
    Exchange, ExchangeEvent, FetchedRow, Floor, Lookup, LookupOptions, PUBLIC_PAGE_KEY, SearchKeys, Session, Step,
    VersionPin,
};
use crate::{Refusal, RefusalReason};

/// Stands in for keys that were not chosen in time. Operators cannot tell it from any other key of the index matrix.
const DUMMY_KEY: [u8; 2] = [INDEX_KEY_PREFIX, 0];

/// What all operations of one logical client share.
#[derive(Clone)]
pub struct Reader {
    pub session: Session,
    pub floor: Floor,
    /// See [`LookupOptions::timeout`]. It applies to each lookup of a search.
    pub timeout: Duration,
    /// Called for each lookup. It must read the operating system's generator: see [`Lookup::new`].
    pub generate_seed: fn() -> [u8; 32],
}

/// What the driver does before it polls again.
///
/// The last three steps run key-dependent work on another thread, under a hard deadline: the driver continues when the
/// timeout has elapsed, never earlier and never later, and reports late work as [`RefusalReason::DecodingTimedOut`].
/// Each of them may recur, since the floor may overtake a result until [`Self::Return`].
pub enum PlannerStep {
    /// Start the request without waiting for it.
    Send(Exchange),
    /// Start the request to a relay without waiting for it. Only a session from [`Session::with_relays`] has this step.
    SendToRelay(RelayExchange),
    /// Wait until this time or until the next event, whichever is first.
    WaitUntil(Duration),
    /// See [`Step::PersistFloor`].
    PersistFloor(u64),
    /// The operation has ended.
    Refuse(Refusal),
    /// The operation has ended. Return the result of the last [`Self::FindRecord`] or [`Self::RankTitles`] at once.
    Return,
    /// Call [`FetchedRow::find_record`], and keep its result.
    FindRecord(FetchedRow),
    /// Call [`super::TitleSearch::choose_keys`], and then [`Planner::handle_keys`].
    ChooseKeys { public_page: FetchedRow },
    /// Call [`super::TitleSearch::rank_titles`], and keep its result.
    RankTitles { public_page: FetchedRow, rows: Vec<FetchedRow> },
}

/// One lookup or search in progress.
pub struct Planner {
    reader: Reader,
    round_kind: RoundKind,
    /// The lookups of the current round.
    lookups: Vec<(Lookup, LookupState)>,
    pin: VersionPin,
    /// The keys for each public page so far. Restarts reuse them, so liars cannot make the device repeat the choice.
    choices: Vec<(FetchedRow, Vec<Vec<u8>>)>,
    /// That of every search with the current public page.
    lookup_count: usize,
    /// A search or another group takes longer than a lookup, so concurrent lookups would overtake every repetition of it.
    reservation: Option<Arc<Reservation>>,
    /// `None` if the session has no relays.
    relayed_fetch: Option<RelayedFetch>,
}

enum RoundKind {
    Record,
    PublicPage,
    /// Holds the public page.
    Lists(FetchedRow),
}

enum LookupState {
    Running,
    /// The round stores its floor once, when no lookup has a request to send meanwhile.
    AwaitingStorage(u64),
    Verified(FetchedRow),
    Done(Result<FetchedRow, Refusal>),
}

impl Reader {
    /// With a `pin`, the lookup reads that version, and the caller repeats its group if the version expires.
    pub fn start_lookup(&self, key: &[u8], min_version: u64, pin: Option<VersionPin>, now: Duration) -> Planner {
        // Only a pinned group may read the internal keys, which are not UTF-8. The empty key is refused as invalid.
        let key = if pin.is_some() || str::from_utf8(key).is_ok() { key } else { &[] };
        let lookup = self.create_lookup(key, min_version, now);
        let lookup = if let Some(pin) = pin { lookup.with_pin(pin) } else { lookup };
        let mut planner = self.create_planner(RoundKind::Record);
        planner.set_lookups(vec![lookup]);
        planner
    }

    pub fn start_search(&self, now: Duration) -> Planner {
        let mut planner = self.create_planner(RoundKind::PublicPage);
        planner.reservation = Some(Arc::new(self.floor.create_reservation(now, now)));
        planner.start_round(&[PUBLIC_PAGE_KEY], now);
        planner
    }

    fn create_planner(&self, round_kind: RoundKind) -> Planner {
        let is_search = !matches!(round_kind, RoundKind::Record);
        Planner {
            relayed_fetch: RelayedFetch::start(&self.session, is_search, self.generate_seed),
            reader: self.clone(),
            round_kind,
            lookups: Vec::new(),
            pin: VersionPin::default(),
            choices: Vec::new(),
            lookup_count: 0,
            reservation: None,
        }
    }

    fn create_lookup(&self, key: &[u8], min_version: u64, now: Duration) -> Lookup {
        let options = LookupOptions { min_version, timeout: self.timeout };
        Lookup::new(self.session.clone(), self.floor.clone(), key, options, (self.generate_seed)(), now)
    }
}

impl Planner {
    /// Makes a lookup with `pin` renew its group's `reservation`, and expire if the floor has passed its version.
    #[cfg(feature = "native")]
    pub(crate) fn with_group(self, pin: VersionPin, reservation: Arc<Reservation>) -> Self {
        Self { pin, reservation: Some(reservation), ..self }
    }

    /// Makes the first attempt complete `query`, unless that is outdated or is for another kind of operation. The result
    /// may then be as old as that of a search. Call it before the first poll.
    pub fn with_prepared_query(mut self, query: PreparedQuery) -> Self {
        if let Some(fetch) = &mut self.relayed_fetch {
            fetch.use_prepared_query(query);
        }
        self
    }

    /// Makes a lookup of a record offer the start of its query while it waits for the directory. Call it before the first poll.
    pub fn with_query_prefix(mut self) -> Self {
        self.relayed_fetch.iter_mut().for_each(RelayedFetch::enable_query_prefix);
        self
    }

    /// Returns a request whose body will probably start that of a later [`PlannerStep::SendToRelay`]. A driver may begin
    /// to upload it, and continue that upload if the later body matches. Its bytes are independent of the key.
    pub fn take_query_prefix(&mut self) -> Option<RelayRequest> {
        self.relayed_fetch.as_mut()?.take_query_prefix()
    }

    /// Advances the operation and returns the driver's next step.
    pub fn poll(&mut self, now: Duration) -> PlannerStep {
        let step = loop {
            if let Some(step) = self.poll_round(now).or_else(|| self.finish_round(now)) {
                break step;
            }
        };
        self.reservation.take_if(|_| matches!(step, PlannerStep::Return | PlannerStep::Refuse(_)));
        let Some(reservation) = &self.reservation else { return step };
        let renewal_time = reservation.renew(self.get_verified_version().unwrap_or(0), now);
        if let PlannerStep::WaitUntil(time) = step { PlannerStep::WaitUntil(time.min(renewal_time)) } else { step }
    }

    /// Records the reply to one of this operation's requests. Poll afterwards.
    pub fn handle_event(&mut self, ExchangeEvent(event): ExchangeEvent) {
        match (event, &mut self.relayed_fetch) {
            (ExchangeEventKind::Operator { lookup_index, event }, _) => {
                if let Some((lookup, _)) = self.lookups.get_mut(lookup_index) {
                    run_deferred_code(|| lookup.handle_event(event));
                }
            }
            (ExchangeEventKind::Relay(event), Some(fetch)) => fetch.handle_event(event),
            (ExchangeEventKind::Relay(_), None) => {}
        }
    }

    /// Answers [`PlannerStep::ChooseKeys`]. With `None`, the search sends dummy queries, and its ranking fails.
    pub fn handle_keys(&mut self, keys: Option<SearchKeys>, now: Duration) {
        let RoundKind::Lists(public_page) = &self.round_kind else { return };
        let keys = keys.map_or_else(|| vec![DUMMY_KEY.to_vec(); self.lookup_count], |keys| keys.0);
        self.choices.push((public_page.clone(), keys.clone()));
        self.start_round(&keys, now);
    }

    /// Returns the version of the operation's result, once all of its rows have verified.
    pub fn get_verified_version(&self) -> Option<u64> {
        let versions = self.lookups.iter().map(|(lookup, _)| lookup.get_verified_version());
        versions.min().flatten()
    }

    /// Returns the time at which the current round is refused.
    pub fn get_deadline(&self) -> Duration {
        self.lookups.iter().map(|(lookup, _)| lookup.deadline()).min().unwrap_or_default()
    }

    /// Returns the highest [`Lookup::attempt_count`] of the current round.
    pub fn get_attempt_count(&self) -> u32 {
        self.lookups.iter().map(|(lookup, _)| lookup.attempt_count()).max().unwrap_or(0)
    }

    fn start_round(&mut self, keys: &[impl AsRef<[u8]>], now: Duration) {
        let lookups = keys.iter().map(|key| self.reader.create_lookup(key.as_ref(), 0, now).with_pin(self.pin.clone()));
        self.set_lookups(run_deferred_code(|| lookups.collect()));
    }

    fn set_lookups(&mut self, mut lookups: Vec<Lookup>) {
        if let Some(fetch) = self.relayed_fetch.as_mut().filter(|fetch| !fetch.is_direct()) {
            fetch.start_round();
            lookups.iter_mut().for_each(|lookup| lookup.set_relayed(true));
        }
        self.lookups = lookups.into_iter().map(|lookup| (lookup, LookupState::Running)).collect();
    }

    /// Returns `None` once every lookup of the round has verified or is done. Each runs that far, even if another is refused.
    fn poll_round(&mut self, now: Duration) -> Option<PlannerStep> {
        loop {
            if let Some(exchange) = self.relayed_fetch.as_mut().and_then(RelayedFetch::pop_exchange) {
                return Some(PlannerStep::SendToRelay(exchange));
            }
            let step = self.poll_lookups(now);
            let (Some(PlannerStep::WaitUntil(wake_time)), Some(fetch)) = (&step, &mut self.relayed_fetch) else {
                return step;
            };
            let running = self.lookups.iter_mut().filter(|(_, state)| matches!(state, LookupState::Running));
            let mut waiting =
                Vec::from_iter(running.map(|(lookup, _)| lookup).filter(|lookup| lookup.is_awaiting_relay()));
            if waiting.is_empty() {
                return step;
            }
            if let RelayedStep::WaitUntil(time) = fetch.poll(&mut waiting, now) {
                return Some(PlannerStep::WaitUntil(time.min(*wake_time)));
            }
        }
    }

    fn poll_lookups(&mut self, now: Duration) -> Option<PlannerStep> {
        let mut wake_time: Option<Duration> = None;
        for (index, (lookup, state)) in self.lookups.iter_mut().enumerate() {
            if !matches!(state, LookupState::Running) {
                continue;
            }
            match lookup.poll(now) {
                Step::Send(request) => {
                    let exchange = Exchange::new(self.reader.session.clone(), request, now);
                    return Some(PlannerStep::Send(exchange.with_lookup_index(index)));
                }
                Step::WaitUntil(time) => wake_time = Some(wake_time.map_or(time, |other| other.min(time))),
                Step::PersistFloor(version) => *state = LookupState::AwaitingStorage(version),
                Step::Verified(row) => *state = LookupState::Verified(row),
                Step::Done(result) => *state = LookupState::Done(result),
            }
        }
        wake_time.map(PlannerStep::WaitUntil).or_else(|| {
            let versions = self.lookups.iter_mut().filter_map(|(_, state)| {
                let LookupState::AwaitingStorage(version) = *state else { return None };
                *state = LookupState::Running;
                Some(version)
            });
            versions.max().map(PlannerStep::PersistFloor)
        })
    }

    /// Returns `None` if another round follows.
    fn finish_round(&mut self, now: Duration) -> Option<PlannerStep> {
        let (mut rows, mut refusals, mut final_version) = (Vec::new(), Vec::new(), None);
        for (_, state) in &mut self.lookups {
            match mem::replace(state, LookupState::Running) {
                LookupState::Verified(row) => rows.push(row),
                LookupState::Done(Ok(row)) => final_version = Some(row.version),
                LookupState::Done(Err(refusal)) => refusals.push(refusal),
                LookupState::Running | LookupState::AwaitingStorage(_) => unreachable!("the round has ended"),
            }
        }
        let (is_search, floor) = (!matches!(self.round_kind, RoundKind::Record), self.reader.floor.get());
        match final_version {
            Some(version) if self.reservation.is_some() && version < floor => {
                self.reader.floor.record_overtaking(self.reservation.as_deref(), now);
                let reason = self.pin.select_expiry_refusal(self.reader.timeout, now);
                refusals.push(Refusal::new(reason, self.get_attempt_count()));
            }
            Some(_) => return Some(PlannerStep::Return),
            None => {}
        }
        let is_expiry = |refusal: &Refusal| refusal.reason == RefusalReason::VersionExpired;
        if let Some(refusal) = refusals.into_iter().min_by_key(is_expiry) {
            if !is_expiry(&refusal) || !is_search {
                return Some(PlannerStep::Refuse(refusal));
            }
            (self.round_kind, self.pin) = (RoundKind::PublicPage, self.pin.renew_above(floor));
            self.start_round(&[PUBLIC_PAGE_KEY], now);
            return None;
        }
        match &self.round_kind {
            RoundKind::Record => Some(PlannerStep::FindRecord(rows.remove(0))),
            RoundKind::PublicPage => {
                let public_page = rows.remove(0);
                self.lookups.clear();
                self.round_kind = RoundKind::Lists(public_page.clone());
                let Some((_, keys)) = self.choices.iter().find(|(page, _)| page.has_same_public_page(&public_page))
                else {
                    self.lookup_count = run_deferred_code(|| count_lookups(public_page.clone()));
                    return Some(PlannerStep::ChooseKeys { public_page });
                };
                self.start_round(&keys.clone(), now);
                None
            }
            RoundKind::Lists(public_page) => {
                // One lookup suffices to order the result.
                self.lookups.truncate(1);
                Some(PlannerStep::RankTitles { public_page: public_page.clone(), rows })
            }
        }
    }
}
