//! A token bucket for resent masks. Without it, a slowdown makes every client resend, which prolongs the slowdown.

use std::time::Instant;

/// Each admitted first attempt earns this many resends.
const TOKENS_PER_QUERY: f64 = 0.1;
/// Also the tokens that one second earns, so that a lightly loaded server admits every resend.
const MAX_TOKEN_COUNT: f64 = 32.0;

pub(crate) struct ResendBudget {
    token_count: f64,
    updated_at: Instant,
}

impl ResendBudget {
    pub fn new(now: Instant) -> Self {
        Self { token_count: MAX_TOKEN_COUNT, updated_at: now }
    }

    pub fn record_first_attempt(&mut self) {
        self.add_tokens(TOKENS_PER_QUERY);
    }

    pub fn try_take_token(&mut self, now: Instant) -> bool {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.updated_at, now));
        self.add_tokens(elapsed.as_secs_f64() * MAX_TOKEN_COUNT);
        let is_available = self.token_count >= 1.0;
        self.token_count -= f64::from(is_available);
        is_available
    }

    fn add_tokens(&mut self, token_count: f64) {
        self.token_count = MAX_TOKEN_COUNT.min(self.token_count + token_count);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_burst_of_resends_is_limited_to_a_tenth_of_the_load() {
        let now = Instant::now();
        let mut budget = ResendBudget::new(now);
        let admitted = (0..10_000).filter(|_| {
            budget.record_first_attempt();
            budget.try_take_token(now)
        });
        assert!((1030..=1032).contains(&admitted.count()));
        let later = now + Duration::from_secs(60);
        assert_eq!((0..100).filter(|_| budget.try_take_token(later)).count(), 32);
    }
}
