//! Exit codes other than success.

/// The key is verified to be absent.
pub const NOT_FOUND: u8 = 1;
/// Invalid arguments, configuration or input, or any other error that a command returns.
pub const USAGE: u8 = 2;
/// The servers refused the request or could not be reached.
pub const REFUSED: u8 = 3;
/// `tpir status`: lookups work, but the publisher acknowledges no edits.
pub const EDITS_STOPPED: u8 = 4;
/// `tpir status`: edits work, but would stop with one publisher replica fewer.
pub const NO_MARGIN: u8 = 5;
/// `tpir status`: one server can read the shares of several operators.
pub const NOT_PRIVATE: u8 = 6;
/// `tpir status`: an operator serves a signed version that the leader does not have.
pub const UNKNOWN_VERSION: u8 = 7;
