//! The command reference and the manual pages, made from the same definitions that parse the command line.

use std::path::Path;

use anyhow::{Context, Result};
use clap::Command;

const OPENING: &str = "\
# Commands

<!-- Made by `make reference`. A test fails if this file differs from the program. -->

Every flag of `run` can also be an environment variable, or a key in the file that `--config` names:
`--max-peers 25` is `LARKSPUR_MAX_PEERS=25` is `max-peers = 25`. The other commands take `datadir` and
`http` from the same places. The exit status is 0 for success, 2 for a wrong flag, value or key, and
1 for any other failure. `submit` also has 3, for a block that the node cannot check: go on with the one that it names.
";

const MANUAL_CLOSING: &str = "\
Every flag of `run` can also be an environment variable, or a key in the file that `--config` names: \
`--max-peers 25` is `LARKSPUR_MAX_PEERS=25` is `max-peers = 25`. The service reads \
/etc/larkspur/larkspur.toml, and keeps its data in /var/lib/larkspur. The guides are in \
/usr/share/doc/larkspur/docs.

The exit status is 0 for success, 2 for a wrong flag, value or key, and 1 for any other failure. \
`submit` also has 3, for a block that the node cannot check: go on with the one that it names.";

pub(crate) fn markdown() -> String {
    let mut command = crate::config::command().term_width(100).disable_help_subcommand(true);
    command.build();
    OPENING.to_owned() + &sections(&mut command)
}

pub(crate) fn write_manual(dir: &Path) -> Result<()> {
    let command = crate::config::command().after_long_help(MANUAL_CLOSING);
    clap_mangen::generate_to(command, dir)
        .with_context(|| format!("cannot write to {}", dir.display()))
}

fn sections(command: &mut Command) -> String {
    let help = command.render_help().to_string();
    let help: String = help.lines().map(|line| line.trim_end().to_owned() + "\n").collect();
    let name = command.get_bin_name().unwrap_or(command.get_name());
    let own = format!("\n## {name}\n\n```text\n{help}```\n");
    let inner = command.get_subcommands_mut().filter(|inner| !inner.is_hide_set());
    own + &inner.map(sections).collect::<String>()
}

#[test]
fn the_command_reference_is_what_the_program_says() {
    let written = include_str!("../../../../../docs/reference/commands.md");
    assert!(
        markdown() == written,
        "docs/reference/commands.md is out of date: run `make reference`"
    );
}
