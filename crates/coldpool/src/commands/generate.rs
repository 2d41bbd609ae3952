//! `coldpool generate`: writes the man pages and shell completions, for packages.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::CommandFactory;
use clap_complete::Shell;

/// Write the man pages and the shell completions
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory that is laid out as /usr/share
    output_directory: PathBuf,
}

pub fn execute(Arguments { output_directory }: Arguments) -> anyhow::Result<()> {
    let create_directory = |relative_path| {
        let path = output_directory.join(relative_path);
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        anyhow::Ok(path)
    };
    clap_mangen::generate_to(crate::Cli::command(), create_directory("man/man1")?)?;
    for (shell, directory) in [
        (Shell::Bash, "bash-completion/completions"),
        (Shell::Fish, "fish/vendor_completions.d"),
        (Shell::Zsh, "zsh/vendor-completions"),
    ] {
        clap_complete::generate_to(
            shell,
            &mut crate::Cli::command(),
            "coldpool",
            create_directory(directory)?,
        )?;
    }
    Ok(())
}
