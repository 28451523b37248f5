//! The real client against simulated operators, on a virtual clock. Every run is a function of its seed.

mod driver;
mod operator;
mod table;

mod availability;
mod endpoints;
mod liars;
#[cfg(feature = "native")]
mod native;
mod ordering;
mod privacy;
