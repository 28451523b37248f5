//! Tests of the table formats through the public API.

mod directory;
mod fixture;
mod geometry;
mod merkle;
mod row;
mod version;
