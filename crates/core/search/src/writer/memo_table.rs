//! The results of a pure function, for callers on many threads.

use std::sync::Arc;

use dashmap::DashMap;
use foldhash::fast::RandomState;

/// It never evicts a result, so it should live no longer than one update.
pub struct MemoTable<Input, Output>(DashMap<Vec<u8>, Calls<Input, Output>, RandomState>);

type Calls<Input, Output> = Vec<Arc<(Input, Output)>>;

impl<Input, Output> Default for MemoTable<Input, Output> {
    fn default() -> Self {
        Self(DashMap::default())
    }
}

impl<Input: PartialEq, Output: Clone> MemoTable<Input, Output> {
    /// Calls `compute` unless an earlier call had the same `key` and `input`. Few inputs should share a `key`.
    pub fn get_or_compute<E>(
        &self,
        key: &[u8],
        input: Input,
        compute: impl FnOnce(&Input) -> Result<Output, E>,
    ) -> Result<Output, E> {
        let calls = self.0.get(key).map(|calls| calls.clone()).unwrap_or_default();
        if let Some(call) = calls.iter().find(|call| call.0 == input) {
            return Ok(call.1.clone());
        }
        let output = compute(&input)?;
        let call = Arc::new((input, output.clone()));
        self.0.entry(key.to_vec()).or_default().push(call);
        Ok(output)
    }
}
