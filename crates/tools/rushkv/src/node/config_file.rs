//! The TOML configuration file. Each key is the name of an option, so the file is translated into
//! arguments, and the options, their validation and their help text are defined once.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use toml::{Table, Value};

/// Appends to `arguments` the options from the file that `--config` names, except those already present.
pub fn expand_config_file(command: &Command, mut arguments: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    // Required options may be in the file, so errors are left to the final parse.
    if let Ok(matches) = command.clone().ignore_errors(true).try_get_matches_from(&arguments)
        && let Some((name @ ("server" | "manager"), matches)) = matches.subcommand()
        && let Some(subcommand) = command.find_subcommand(name)
        && let Some(path) = matches.get_one::<PathBuf>("config")
    {
        let translate_file =
            || translate_table(subcommand, matches, &rushkv_system::read_text_file(path)?.parse()?);
        arguments.extend(translate_file().with_context(|| format!("configuration file {}", path.display()))?);
    }
    Ok(arguments)
}

/// Returns the parser of a path option. It refuses a path that a shell was meant to expand: the process would create a
/// directory called `~`, and the data would seem lost after a start from another directory.
pub fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| match path.as_os_str().as_encoded_bytes() {
        [character @ (b'~' | b'$'), ..] => Err(format!(
            "a leading `{}` is not expanded; give the full path, or put ./ before it",
            *character as char
        )),
        _ => Ok(path),
    })
}

fn translate_table(command: &Command, matches: &ArgMatches, table: &Table) -> anyhow::Result<Vec<OsString>> {
    let mut arguments = Vec::new();
    let options = || command.get_arguments().filter(|option| option.get_id() != "config");
    for (key, value) in table {
        let name = key.replace('_', "-");
        let Some(option) = options().find(|option| option.get_long() == Some(&name)) else {
            let names: Vec<&str> = options().filter_map(Arg::get_long).collect();
            bail!("unknown key `{key}`; the keys of a {} are {}", command.get_name(), names.join(", "));
        };
        let argument = translate_value(option, &name, value).with_context(|| format!("key `{key}`"))?;
        if matches
            .value_source(option.get_id().as_str())
            .is_none_or(|source| source == ValueSource::DefaultValue)
        {
            arguments.extend(argument.map(OsString::from));
        }
    }
    Ok(arguments)
}

fn translate_value(option: &Arg, name: &str, value: &Value) -> anyhow::Result<Option<String>> {
    let text = match value {
        Value::Boolean(is_set) if !option.get_action().takes_values() => {
            return Ok(is_set.then(|| format!("--{name}")));
        }
        _ if !option.get_action().takes_values() => bail!("expected true or false, found {value}"),
        Value::String(text) => text.clone(),
        Value::Integer(number) => number.to_string(),
        Value::Array(items) if option.get_value_delimiter().is_some() => {
            let items: Option<Vec<&str>> = items.iter().map(Value::as_str).collect();
            items.with_context(|| format!("expected an array of strings, found {value}"))?.join(",")
        }
        _ => bail!("expected a string or an integer, found {value}"),
    };
    let argument = format!("--{name}={text}");
    if let Err(error) =
        Command::new("rushkv").no_binary_name(true).arg(option).try_get_matches_from([&argument])
    {
        let message = error.to_string();
        bail!("{}", message.split("\n\n").next().unwrap_or_default().trim_start_matches("error: "));
    }
    Ok(Some(argument))
}
