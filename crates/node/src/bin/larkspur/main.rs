//! The `larkspur` command. Each subcommand is one file.
//!
//! The exit status is 0 for success, 2 for a wrong flag, value or key, and 1 for any other failure. `submit` also has 3,
//! for a block that the node cannot check.

/// Writes a line to standard error. Unlike `eprintln!`, it does not panic if that fails.
macro_rules! note {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stderr(), $($text)*).ok();
    }};
}

mod archive;
mod backup;
mod block;
mod client;
mod config;
mod db;
mod display;
mod export;
mod extras;
mod from_source;
mod go_on;
mod init;
mod key;
mod network;
mod pin;
mod reference;
mod reload;
mod restore;
mod run;
mod screen;
mod sign;
mod signals;
mod signed;
mod status;
mod store;
mod submit;
mod verify;
mod vote;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::SIGXFSZ;

/// Following a block takes a tenth less CPU than with glibc's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The commit that this program was built from, which `make` or the build script names.
const COMMIT: &str = match option_env!("BUILD_COMMIT") {
    Some(commit) => commit,
    None => "unknown",
};

/// Joins a live network from an empty disk, trusting no peer, and then follows it and answers reads
#[derive(Parser)]
#[command(name = "larkspur", max_term_width = 100, args_override_self = true)]
#[command(version = format!("{} (commit {COMMIT})", env!("CARGO_PKG_VERSION")))]
struct Cli {
    /// A TOML file of settings, with the flags of `run` as its keys. Flags win over the
    /// environment, and the environment over this file
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        env = "LARKSPUR_CONFIG",
        hide_env_values = true
    )]
    config: Option<PathBuf>,

    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a node: join the network, follow it, serve other nodes and answer reads
    Run(Box<run::Args>),
    /// Show what a running node is doing
    Status(status::Args),
    /// Check every hash of a node's state, and name what is damaged
    Verify(verify::Args),
    /// Copy a node's state to a folder that another node can start from, or to a stream
    Backup(backup::Args),
    /// Make a data folder from a backup's stream, and verify it
    Restore(restore::Args),
    /// Answer reads from a backup at its one root, offline and for as long as wanted
    Pin(pin::Args),
    /// Make a validator's key or its record, or show a key's address or a node's enode URL or token
    #[command(subcommand)]
    Key(key::Command),
    /// Write a network file
    #[command(subcommand)]
    Network(network::Command),
    /// Start a network: load its first state from a genesis file or a state dump
    Init(init::Args),
    /// Turn a JSON list of changes into the block after a node's newest
    Block(block::Args),
    /// Add a validator's signature to a block
    Sign(sign::Args),
    /// Hand signed blocks to a running node
    Submit(submit::Args),
    /// Let a running node confirm blocks while none of its peers answers
    GoOn(go_on::Args),
    /// Write a node's newest state to standard output, in a form that `init` reads
    Export(store::Source),
    /// Look at a node's store
    #[command(subcommand)]
    Db(db::Command),
    /// Print completions for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Print the command reference in Markdown
    #[command(hide = true)]
    Reference,
    /// Write the manual pages, one for each command
    #[command(hide = true)]
    Manual {
        /// The folder to write them to
        dir: PathBuf,
    },
}

fn main() -> ExitCode {
    let cli = config::parse().unwrap_or_else(|error| error.exit());
    // A large store, its peers and a load's sorted runs want more than the usual soft limit of
    // 1,024 files.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).ok();
    // A write past `ulimit -f` then fails like any other, and does not end the process.
    signal_hook::flag::register(SIGXFSZ, Arc::default()).ok();
    // mimalloc forbids huge pages to the whole process. Where only those who ask get them, the store's appends may.
    #[cfg(target_os = "linux")]
    if std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")
        .is_ok_and(|modes| modes.contains("[madvise]"))
    {
        rustix::thread::disable_transparent_huge_pages(false).ok();
    }

    let outcome = match cli.command {
        Command::Run(args) => run::main(*args),
        Command::Status(args) => status::main(&args),
        Command::Verify(args) => verify::main(&args),
        Command::Backup(args) => backup::main(&args),
        Command::Restore(args) => restore::main(&args),
        Command::Pin(args) => pin::main(args),
        Command::Init(args) => init::main(&args),
        Command::Key(command) => key::main(&command),
        Command::Network(command) => network::main(command),
        Command::Block(args) => block::main(args),
        Command::Sign(args) => sign::main(&args),
        Command::Submit(args) => submit::main(&args),
        Command::GoOn(args) => go_on::main(&args),
        Command::Export(source) => export::main(&source),
        Command::Db(command) => db::main(&command),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "larkspur", &mut script);
            print(script)
        }
        Command::Reference => print(reference::markdown()),
        Command::Manual { dir } => reference::write_manual(&dir),
    };
    if let Err(error) = outcome {
        note!("error: {error:#}");
        return if error.is::<submit::Unchecked>() { ExitCode::from(3) } else { ExitCode::FAILURE };
    }
    ExitCode::SUCCESS
}

/// Writes to standard output. A reader that has had enough, such as `head`, is no failure.
fn print(text: impl AsRef<[u8]>) -> anyhow::Result<()> {
    match io::stdout().write_all(text.as_ref()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Lines of a name and a value, with the values aligned.
fn table(rows: &[(&str, String)]) -> String {
    rows.iter().map(|(name, value)| format!("{name:<12}{value}\n")).collect()
}
