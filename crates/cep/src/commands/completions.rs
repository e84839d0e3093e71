//! `cep completions`.

use anyhow::Result;

use crate::terminal::print_line;

/// Print the completion script for a shell
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(cep completions bash)")]
pub struct Arguments {
    /// The shell that will load the script
    shell: clap_complete::Shell,
}

pub fn run(arguments: &Arguments, mut command: clap::Command) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut command, "cep", &mut script);
    print_line(String::from_utf8(script)?.trim_end());
    Ok(())
}
