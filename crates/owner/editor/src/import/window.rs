//! How many requests an import keeps open.
//!
//! The publisher drops a request whose body waits 10 s behind others on the link, or which waits 20 s in its queue.

use std::time::Duration;

/// Enough for three versions: one being compressed, one being committed, and one that awaits its receipts.
const MAX_SIZE: usize = 40;
/// The window grows below this latency. It at most doubles in one round trip, and so does the latency.
const LOW_LATENCY: Duration = Duration::from_secs(4);
const HIGH_LATENCY: Duration = Duration::from_secs(8);

pub(super) struct RequestWindow {
    size: usize,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self { size: 1 }
    }
}

impl RequestWindow {
    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn record_latency(&mut self, latency: Duration) {
        if latency < LOW_LATENCY {
            self.size = MAX_SIZE.min(self.size + 1);
        } else if latency > HIGH_LATENCY {
            self.size = self.size.div_ceil(2);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn no_request_waits_10_s_behind_others_and_a_fast_publisher_gets_a_full_window() {
        for service_ms in [20, 300, 1000, 3900, 5000, 30_000] {
            let (mut window, mut now, mut start_times) = (RequestWindow::default(), Duration::ZERO, VecDeque::new());
            let service_time = Duration::from_millis(service_ms);
            for _ in 0..500 {
                start_times.resize(start_times.len().max(window.get_size()), now);
                let waiting_time = now - start_times.pop_front().unwrap();
                assert!(waiting_time < Duration::from_secs(10), "{service_ms}");
                now += service_time;
                window.record_latency(waiting_time + service_time);
            }
            assert_eq!(window.get_size() == MAX_SIZE, service_ms == 20);
        }
    }
}
