//! An uplink that interleaves its uploads, as HTTP/2 does.

use std::time::Duration;

/// `T` is what the caller needs to deliver a request.
pub struct SharedUplink<T> {
    bytes_per_second: f64,
    updated_at: Duration,
    uploads: Vec<Upload<T>>,
}

struct Upload<T> {
    url: String,
    remaining_bytes: f64,
    /// A request without a body only waits behind the others at its URL.
    has_body: bool,
    request: T,
}

impl<T> SharedUplink<T> {
    pub fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, updated_at: Duration::ZERO, uploads: Vec::new() }
    }

    pub fn add_request(&mut self, url: &str, body_bytes: usize, request: T, now: Duration) {
        self.advance_uploads(now);
        let (has_body, earlier_uploads) = (body_bytes > 0, self.uploads.iter().filter(|upload| upload.url == url));
        let queued_bytes = earlier_uploads.map(|upload| upload.remaining_bytes).fold(0.0, f64::max);
        let remaining_bytes = if has_body { body_bytes as f64 } else { queued_bytes };
        self.uploads.push(Upload { url: url.into(), remaining_bytes, has_body, request });
        self.uploads.sort_by(|left, right| left.remaining_bytes.total_cmp(&right.remaining_bytes));
    }

    /// Returns the next request to arrive and the time of its arrival, unless that is after `end_time`.
    pub fn pop_request(&mut self, end_time: Duration) -> Option<(Duration, T)> {
        let seconds = self.uploads.first()?.remaining_bytes.max(0.0) / self.compute_rate_of_one_upload();
        let time = Some(self.updated_at + Duration::from_secs_f64(seconds)).filter(|&time| time <= end_time)?;
        self.advance_uploads(time);
        Some((time, self.uploads.remove(0).request))
    }

    fn compute_rate_of_one_upload(&self) -> f64 {
        self.bytes_per_second / self.uploads.iter().filter(|upload| upload.has_body).count().max(1) as f64
    }

    fn advance_uploads(&mut self, now: Duration) {
        let byte_count = (now - self.updated_at).as_secs_f64() * self.compute_rate_of_one_upload();
        self.uploads.iter_mut().for_each(|upload| upload.remaining_bytes -= byte_count);
        self.updated_at = now;
    }
}
