//! One module per subcommand. The comment on its `Arguments` is its help text and its man page.

pub mod base;
pub mod capacity;
pub mod compact;
pub mod demo;
pub mod doctor;
pub mod estimate;
pub mod generate;
pub mod mode;
pub mod reload;
pub mod run;
pub mod serve;
pub mod set;
mod shared_library;
pub mod status;
pub mod top;
pub mod vm;
