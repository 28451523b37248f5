//! Tests of the table formats through the public API.

mod compression;
mod declaration;
mod directory;
mod fixture;
mod geometry;
mod merkle;
mod root;
mod row;
mod version;
