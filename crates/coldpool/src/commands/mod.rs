//! One module per subcommand. The comment on its `Arguments` is its help text and its man page.

pub mod status;
