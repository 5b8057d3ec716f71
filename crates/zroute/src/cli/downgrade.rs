//! `zroute downgrade-log`.

use std::path::PathBuf;

use clap::{Args, ValueEnum, ValueHint};
use zroute_proto::log::EarlierFormat;

use super::error::{Error, Outcome};
use super::output::{Output, format_count};
use crate::agent::downgrade_log_file;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Release {
    #[value(name = "0.1.0")]
    First,
    #[value(name = "0.2.0")]
    Second,
}

/// The arguments of `zroute downgrade-log`.
#[derive(Args, Debug)]
pub struct DowngradeArguments {
    /// The release that will read the log
    release: Release,
    /// The data directory of a stopped agent
    #[arg(value_name = "DIR", value_hint = ValueHint::DirPath)]
    data_directory: PathBuf,
}

pub(super) fn downgrade_log(arguments: DowngradeArguments) -> Result<Outcome, Error> {
    let DowngradeArguments { release, data_directory } = arguments;
    let format = match release {
        Release::First => EarlierFormat::Version1,
        Release::Second => EarlierFormat::Version2,
    };
    let log = downgrade_log_file(&data_directory, format)
        .map_err(|error| Error::Invalid(format!("data directory {data_directory:?}: {error:#}")))?;
    let mut output = Output::new(false);
    if let Some(offset) = log.invalid_tail_offset {
        output.print_line(format_args!(
            "Dropped the invalid bytes from offset {offset} on, and kept the original as rows.log.corrupt-HASH. Unless \
             the host has lost power, write its instances again."
        ))?;
    }
    for id in &log.stopped_ids {
        output.print_line(format_args!("Stopped {id}, which was not routable."))?;
    }
    output.print_line(format_args!("Wrote {} in log format {}.", format_count(log.row_count, "row"), format as u32))?;
    output.flush()?;
    Ok(Outcome::Success)
}
