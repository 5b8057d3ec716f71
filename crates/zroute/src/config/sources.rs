//! Merges flags, environment variables and the config file into the settings of an agent or a follower.
//!
//! The command line is first parsed without types. Each value is then checked on its own, so that an error names the
//! flag, the variable or the line that it came from.

use std::error::Error as _;
use std::ffi::OsString;
use std::marker::PhantomData;
use std::path::PathBuf;

use anyhow::{Context, anyhow, bail};
use clap::error::ContextKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Args, Command, FromArgMatches, value_parser};

use super::file::read_config_file;
use super::{FollowerSettings, Settings};

const CONFIG_ARGUMENT: &str = "config";

/// The arguments of `zroute agent`.
pub type AgentArguments = Arguments<Settings>;
/// The arguments of `zroute follow`.
pub type FollowerArguments = Arguments<FollowerSettings>;

/// The flags and environment variables of a command with the settings `S`, not yet validated.
#[derive(Clone, Debug)]
pub struct Arguments<S> {
    matches: ArgMatches,
    config_path: Option<PathBuf>,
    settings: PhantomData<S>,
}

/// The settings of a command that keeps running.
pub trait CommandSettings: Args {
    /// The subcommand.
    const COMMAND_NAME: &str;

    /// Checks the rules that involve several settings.
    fn validate(&self) -> anyhow::Result<()>;
}

/// The values of one setting, and a description of their origin for error messages.
pub(super) struct Assignment {
    pub(super) key: String,
    pub(super) values: Vec<OsString>,
    pub(super) origin: String,
}

impl Assignment {
    fn to_flags(&self) -> impl Iterator<Item = OsString> {
        self.values.iter().map(|value| [format!("--{}=", self.key).into(), value.clone()].into_iter().collect())
    }

    fn validate(&self, command: &Command) -> anyhow::Result<()> {
        for (flag, value) in self.to_flags().zip(&self.values) {
            let command = command.clone().mut_args(|argument| argument.required(false));
            let Err(error) = command.try_get_matches_from([flag]) else { continue };
            let cause = match (error.source(), error.get(ContextKind::ValidValue)) {
                (Some(source), _) => source.to_string(),
                (None, Some(valid_values)) if !value.is_empty() => format!("expected one of: {valid_values}"),
                (None, _) => "expected a non-empty UTF-8 value".to_owned(),
            };
            bail!("{}: invalid value {value:?}: {cause}", self.origin);
        }
        Ok(())
    }
}

fn create_typed_command<S: CommandSettings>() -> Command {
    S::augment_args(Command::new(S::COMMAND_NAME).no_binary_name(true).disable_help_flag(true))
}

/// Returns the setting's name as a flag and as a TOML key.
pub(super) fn get_key(argument: &Arg) -> &str {
    argument.get_long().expect("every setting has a long flag")
}

fn get_variable_name(key: &str) -> String {
    format!("ZROUTE_{}", key.to_ascii_uppercase().replace('-', "_"))
}

impl<S: CommandSettings> Args for Arguments<S> {
    fn augment_args(command: Command) -> Command {
        let config = Arg::new(CONFIG_ARGUMENT)
            .long(CONFIG_ARGUMENT)
            .value_name("FILE")
            .env(get_variable_name(CONFIG_ARGUMENT))
            .value_parser(value_parser!(PathBuf))
            .help("TOML file with any of the settings below; flags and environment variables override it");
        let typed_command = create_typed_command::<S>();
        command.arg(config).args(typed_command.get_arguments().map(|argument| {
            let variable_name = get_variable_name(get_key(argument));
            argument.clone().required(false).value_parser(value_parser!(OsString)).env(variable_name)
        }))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl<S> FromArgMatches for Arguments<S> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self {
            matches: matches.clone(),
            config_path: matches.get_one(CONFIG_ARGUMENT).cloned(),
            settings: PhantomData,
        })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

impl<S: CommandSettings> Arguments<S> {
    /// Uses `path` as the config file, whatever `--config` says.
    #[must_use]
    pub fn with_config_file(self, path: PathBuf) -> Self {
        Self { config_path: Some(path), ..self }
    }

    /// Reads the config file and returns the validated settings.
    pub(crate) fn resolve_settings(&self) -> anyhow::Result<S> {
        let assignments = self.collect_assignments()?;
        let matches =
            create_typed_command::<S>().try_get_matches_from(assignments.iter().flat_map(Assignment::to_flags))?;
        let settings = S::from_arg_matches(&matches)?;
        settings.validate()?;
        Ok(settings)
    }

    /// Returns each setting that has a value, defaults included.
    pub(super) fn list_effective_values(&self) -> anyhow::Result<Vec<(String, String)>> {
        let format_values = |values: &[OsString]| values.join(",".as_ref()).to_string_lossy().into_owned();
        Ok(self.collect_assignments()?.into_iter().map(|entry| (entry.key, format_values(&entry.values))).collect())
    }

    fn collect_assignments(&self) -> anyhow::Result<Vec<Assignment>> {
        let command = create_typed_command::<S>();
        let mut file_assignments = match &self.config_path {
            Some(path) => read_config_file(path, &command).with_context(|| format!("config file {path:?}"))?,
            None => Vec::new(),
        };
        let mut assignments = Vec::new();
        for argument in command.get_arguments() {
            let key = get_key(argument);
            let from_file = file_assignments.extract_if(.., |assignment| assignment.key == key).next();
            from_file.as_ref().map(|assignment| assignment.validate(&command)).transpose()?;
            let id = argument.get_id().as_str();
            let values: Vec<_> = self.matches.get_many::<OsString>(id).into_iter().flatten().cloned().collect();
            let create_assignment = |origin| Assignment { key: key.to_owned(), values: values.clone(), origin };
            let assignment = match self.matches.value_source(id) {
                Some(ValueSource::CommandLine) => Some(create_assignment(format!("--{key}"))),
                Some(ValueSource::EnvVariable) => Some(create_assignment(get_variable_name(key))),
                Some(ValueSource::DefaultValue) => from_file.or_else(|| Some(create_assignment(key.to_owned()))),
                _ => from_file,
            };
            if let Some(assignment) = assignment {
                assignment.validate(&command)?;
                assignments.push(assignment);
            } else if argument.is_required_set() {
                let variable_name = get_variable_name(key);
                return Err(anyhow!(
                    "{key} is not set: pass --{key}, set {variable_name} or add {key} to --config FILE"
                ));
            }
        }
        Ok(assignments)
    }
}
