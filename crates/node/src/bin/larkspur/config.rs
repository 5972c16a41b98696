//! Settings. A flag overrides the environment, which overrides the TOML file.
//!
//! The settings are the flags of `run`. The other ways to give them are derived from those flags
//! here: `--max-peers` is `LARKSPUR_MAX_PEERS` and the key `max-peers`. A value from the file
//! becomes the flag's default, so that one parser judges a value wherever it came from. Other
//! subcommands take the settings that they have flags for, so one file serves them all.

use std::collections::BTreeMap;
use std::error::Error as _;
use std::path::{Path, PathBuf};
use std::{env, fs};

use clap::builder::BoolishValueParser;
use clap::error::ErrorKind;
use clap::{Arg, ArgAction, Command, CommandFactory, Error, FromArgMatches};
use toml::{Table, Value};

use crate::Cli;

/// The values that a file gives, by the name of their flag.
type Values = BTreeMap<String, Vec<String>>;

/// Subcommands whose flags only share their names with a node's. Above all, a pinned state must not
/// inherit the address at which clients expect a node.
const STANDALONE: [&str; 2] = ["new", "pin"];

/// Reads the command line, the environment and the file that either names.
pub(crate) fn parse() -> Result<Cli, Error> {
    let flags = flags();
    for (name, flag) in &flags {
        if let Ok(value) = env::var(variable(name)) {
            check(flag, &value).map_err(|why| refusal(format!("{}: {why}", variable(name))))?;
        }
    }
    refuse_mistyped_variables(&flags)?;
    // The first parse only finds `--config`. The second reports any errors.
    let first_parse = Cli::command().ignore_errors(true).try_get_matches().ok();
    let values =
        match first_parse.as_ref().and_then(|first_parse| first_parse.get_one::<PathBuf>("config"))
        {
            Some(path) => {
                read(path, &flags).map_err(|why| refusal(format!("{}: {why}", path.display())))?
            }
            None => Values::new(),
        };
    let matches = layer(Cli::command(), &flags, &values).try_get_matches()?;
    Cli::from_arg_matches(&matches)
}

/// The variables that begin with `LARKSPUR_` and are no setting.
pub(crate) fn unknown_variables() -> Vec<String> {
    let known: Vec<_> = known_variables(&flags()).collect();
    let names = env::vars_os().map(|(name, _)| name.to_string_lossy().into_owned());
    names.filter(|name| name.starts_with("LARKSPUR_") && !known.contains(name)).collect()
}

fn known_variables(flags: &BTreeMap<String, Arg>) -> impl Iterator<Item = String> {
    flags.keys().map(String::as_str).chain(["config"]).map(variable)
}

/// Only a variable that is one typo away from a setting is refused. Others may not be meant for us:
/// Kubernetes sets `LARKSPUR_PORT` and more wherever there is a Service of that name.
fn refuse_mistyped_variables(flags: &BTreeMap<String, Arg>) -> Result<(), Error> {
    for name in unknown_variables() {
        let is_meant = |known: &String| strsim::damerau_levenshtein(&name, known) == 1;
        if let Some(meant) = known_variables(flags).find(is_meant) {
            return Err(refusal(format!("{name} is not a setting; did you mean {meant}?")));
        }
    }
    Ok(())
}

/// The whole command, as it is without a file.
pub(crate) fn command() -> Command {
    layer(Cli::command(), &flags(), &Values::new())
}

fn flags() -> BTreeMap<String, Arg> {
    let cli = Cli::command();
    let flags = cli.find_subcommand("run").into_iter().flat_map(Command::get_arguments);
    flags.filter_map(|flag| Some((flag.get_long()?.to_owned(), lenient(flag.clone())))).collect()
}

/// A switch takes 1, yes and on for true, and their opposites, as variables usually do.
fn lenient(flag: Arg) -> Arg {
    match flag.get_action() {
        ArgAction::SetTrue => flag.value_parser(BoolishValueParser::new()),
        _ => flag,
    }
}

fn variable(name: &str) -> String {
    format!("LARKSPUR_{}", name.to_uppercase().replace('-', "_"))
}

fn layer(command: Command, flags: &BTreeMap<String, Arg>, values: &Values) -> Command {
    if STANDALONE.contains(&command.get_name()) {
        return command;
    }
    command.mut_subcommands(|inner| layer(inner, flags, values)).mut_args(|flag| {
        let Some((name, _)) = flag.get_long().and_then(|name| flags.get_key_value(name)) else {
            return flag;
        };
        let flag = lenient(flag).env(variable(name)).hide_env_values(true);
        match values.get(name) {
            Some(values) if name == "root-source" => {
                flag.default_values(values).hide_default_value(true)
            }
            Some(values) => flag.required(false).default_values(values),
            None => flag,
        }
    })
}

fn read(path: &Path, flags: &BTreeMap<String, Arg>) -> Result<Values, String> {
    let text = fs::read_to_string(path).map_err(|error| error.to_string())?;
    let table: Table = text.parse().map_err(|error| syntax_error(&text, &error))?;
    let entry = |(key, value): (String, Value)| {
        let name = key.replace('_', "-");
        let Some(flag) = flags.get(&name) else {
            let known: Vec<_> = flags.keys().map(String::as_str).collect();
            return Err(format!("unknown key `{key}`; the keys are {}", known.join(", ")));
        };
        let values = to_flag_values(flag, value).map_err(|why| format!("`{key}`: {why}"))?;
        Ok((name, values))
    };
    table.into_iter().map(entry).collect()
}

/// Says where the error is without quoting the line, which may have the root source's key.
fn syntax_error(text: &str, error: &toml::de::Error) -> String {
    let before = text.bytes().take(error.span().map_or(0, |span| span.start));
    format!("line {}: {}", before.filter(|byte| *byte == b'\n').count() + 1, error.message())
}

/// A value from the file as it would be written after its flag.
fn to_flag_values(flag: &Arg, value: Value) -> Result<Vec<String>, String> {
    let items = match value {
        Value::Array(items) if matches!(flag.get_action(), ArgAction::Append) => items,
        value => vec![value],
    };
    let text = |item| match item {
        Value::String(text) => Ok(text),
        Value::Array(_) | Value::Table(_) => {
            Err("expected one string, number or boolean".to_owned())
        }
        item => Ok(item.to_string()),
    };
    items
        .into_iter()
        .map(|item| text(item).and_then(|text| check(flag, &text).map(|()| text)))
        .collect()
}

/// Has `flag`'s parser judge `value`, so that a complaint can say where the value came from.
fn check(flag: &Arg, value: &str) -> Result<(), String> {
    let alone = Arg::new("value")
        .value_parser(flag.get_value_parser().clone())
        .value_delimiter(flag.get_value_delimiter());
    let judged = Command::new("").arg(alone).try_get_matches_from(["", "--", value]);
    judged.map(drop).map_err(|error| {
        let allowed: Vec<_> =
            flag.get_value_parser().possible_values().into_iter().flatten().collect();
        let allowed: Vec<_> = allowed.iter().map(|value| value.get_name()).collect();
        match error.source() {
            _ if flag.get_id() == "root_source" => error.to_string().replace("error: ", ""),
            Some(why) => format!("invalid value '{value}': {why}"),
            None if allowed.is_empty() => format!("invalid value '{value}'"),
            None => format!("invalid value '{value}': expected one of {}", allowed.join(", ")),
        }
    })
}

fn refusal(message: String) -> Error {
    Error::raw(ErrorKind::ValueValidation, format!("{}\n", message.trim_end()))
}
