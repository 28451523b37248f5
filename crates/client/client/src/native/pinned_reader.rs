//! Several lookups at one version.

use std::sync::{Arc, Weak};

use futures::future::join_all;
use parking_lot::Mutex;

use crate::sans_io::{PUBLIC_PAGE_KEY, Planner, PlannerStep, Reservation, VersionPin};
use crate::{Client, FetchedRow, Refusal, RefusalReason};

/// Fetches rows of one version. See [`Client::read_at_one_version`].
pub struct PinnedReader {
    client: Client,
    group: Weak<Group>,
}

/// The state of one call of the `read` function.
struct Group {
    pin: VersionPin,
    reservation: Arc<Reservation>,
    /// A lookup whose row has verified. Its remaining steps order the whole group.
    ordering_planner: Mutex<Option<Planner>>,
}

impl PinnedReader {
    /// Fetches the row of each of `keys` concurrently. Every lookup runs to its end, even if another is refused.
    pub async fn fetch_rows(&self, keys: &[impl AsRef<[u8]>]) -> Result<Vec<FetchedRow>, Refusal> {
        join_all(keys.iter().map(|key| self.fetch_row(key.as_ref()))).await.into_iter().collect()
    }

    async fn fetch_row(&self, key: &[u8]) -> Result<FetchedRow, Refusal> {
        let (client, group) =
            (&self.client, self.group.upgrade().ok_or(Refusal::new(RefusalReason::VersionExpired, 0))?);
        let planner = client.get_state().reader.start_lookup(key, 0, Some(group.pin.clone()), client.get_time());
        let mut planner = planner.with_group(group.pin.clone(), group.reservation.clone());
        let PlannerStep::FindRecord(row) = client.run_planner(&mut planner).await? else {
            unreachable!("a lookup returns only after a row has verified");
        };
        let mut ordering_planner = group.ordering_planner.lock();
        // The public page raises no floor.
        if key != PUBLIC_PAGE_KEY || ordering_planner.is_none() {
            *ordering_planner = Some(planner);
        }
        Ok(row)
    }
}

impl Client {
    /// Calls `read` with a reader whose rows all have one version. The call returns in order of version with the client's
    /// other results, and raises the floor only then. Until then the rows are provisional.
    ///
    /// If that version expires, `read` must return the reader's refusal, and is called again. It is also called again if the
    /// floor has passed the version, so it must make its lookups through the reader. The keys have no effect on whether
    /// either happens. They must not affect the number or timing of the lookups that `read` makes.
    pub async fn read_at_one_version<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        mut read: impl FnMut(PinnedReader) -> F,
    ) -> Result<T, Refusal> {
        self.import_root_records().await?;
        let now = self.get_time();
        let (mut pin, reservation) =
            (VersionPin::default(), Arc::new(self.get_state().reader.floor.create_reservation(now, now)));
        loop {
            let group = Arc::new(Group {
                pin: pin.clone(),
                reservation: reservation.clone(),
                ordering_planner: Mutex::default(),
            });
            let refusal = match read(PinnedReader { client: self.clone(), group: Arc::downgrade(&group) }).await {
                Ok(output) => match self.order_group(&group).await {
                    Ok(()) => return Ok(output),
                    Err(refusal) => refusal,
                },
                Err(refusal) => refusal,
            };
            if refusal.reason != RefusalReason::VersionExpired {
                return Err(refusal);
            }
            pin = pin.renew_above(self.get_floor());
        }
    }

    async fn order_group(&self, group: &Group) -> Result<(), Refusal> {
        let Some(mut planner) = group.ordering_planner.lock().take() else { return Ok(()) };
        while !matches!(self.run_planner(&mut planner).await?, PlannerStep::Return) {}
        Ok(())
    }
}
