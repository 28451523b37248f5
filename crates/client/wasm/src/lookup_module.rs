//! The part of the module that a lookup needs, which is all that a link to a guide waits for.

mod clock;
mod conversion;
mod deferred_code;
mod exchange;
mod planner;
mod preparation;
mod record;
mod seed;
mod session;
