//! The view that the store exposes, and its invalidation when a read finds damage.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::view::{DamageHandler, TableFiles};
use crate::{Position, Result, StoreError, View};

#[derive(Default)]
pub(crate) struct Head {
    view: Mutex<Option<View>>,
    pub position: watch::Sender<Option<Position>>,
    pub damage_count: AtomicU64,
}

impl Head {
    pub fn get_view(&self) -> Result<View> {
        self.view.lock().clone().ok_or(StoreError::NoTable)
    }

    /// Fails if the view's table has been invalidated in the meantime.
    pub fn expose_view(&self, view: View) -> Result<()> {
        let mut current = self.view.lock();
        if view.files().is_damaged.load(Ordering::SeqCst) {
            return Err(StoreError::NoTable);
        }
        let position = Some(view.get_position());
        let previous = current.replace(view);
        self.position.send_if_modified(|exposed| std::mem::replace(exposed, position) != position);
        // Dropping a table's last view closes its files, which must not happen under the lock.
        drop((current, previous));
        Ok(())
    }

    pub fn record_damage(&self, reason: &str) {
        tracing::error!(reason, "the stored table is damaged and will not be served until it is replaced");
        self.damage_count.fetch_add(1, Ordering::SeqCst);
    }
}

impl DamageHandler for Head {
    fn invalidate_table(&self, files: &TableFiles, reason: &str) {
        let mut current = self.view.lock();
        files.is_damaged.store(true, Ordering::SeqCst);
        if current.take_if(|view| std::ptr::eq(&**view.files(), files)).is_some() {
            self.record_damage(reason);
            self.position.send_replace(None);
        }
    }
}
