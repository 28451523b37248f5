//! The relayed path, against a model of a relay and its operators that a test can corrupt.

mod driver;
mod model;

mod faults;
mod lookups;
mod overload;
mod root;
