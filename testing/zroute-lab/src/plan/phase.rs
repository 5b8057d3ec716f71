//! The syntax of a phase: `KIND[:KEY=VALUE,...]`.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use zroute_fleet::{Disk, TableState};

const MAX_SECONDS: u32 = 14_400;
const COMMON_KEYS: [&str; 5] = ["duration", "recovery", "rate", "loss", "cap"];

/// What a phase adds to the steady load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Kind {
    Idle,
    Steady,
    BulkOwner,
    BulkSpread,
    Burst,
    Flood,
    Overload,
    Repeat,
    Malformed,
    Cut,
    Pause,
    Starve,
    StallDisk,
    NodeLoss,
    Kill,
    Restart,
    RollingRestart,
}

impl Kind {
    pub(crate) fn is_fault(self) -> bool {
        use Kind::{Cut, Kill, NodeLoss, Pause, Restart, RollingRestart, StallDisk, Starve};
        matches!(self, Cut | Pause | Starve | StallDisk | NodeLoss | Kill | Restart | RollingRestart)
    }

    /// Whether the phase may offer more load than the fleet can carry.
    pub(crate) fn may_overload(self) -> bool {
        matches!(self, Self::Overload | Self::Burst | Self::Flood)
    }
}

/// The number of nodes that a fault hits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum NodeCount {
    Exact(usize),
    Percent(f64),
}

impl NodeCount {
    pub(crate) fn resolve(self, candidate_count: usize) -> usize {
        match self {
            Self::Exact(count) => count.min(candidate_count),
            Self::Percent(percent) => (candidate_count as f64 * percent / 100.0).ceil() as usize,
        }
    }
}

/// One phase. The README describes the keys.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Phase {
    pub(crate) text: String,
    pub(crate) kind: Kind,
    pub(crate) duration_seconds: u32,
    pub(crate) recovery_seconds: u32,
    pub(crate) change_rate: Option<u32>,
    pub(crate) loss_percent: f64,
    pub(crate) cap_megabits: u32,
    pub(crate) region: Option<String>,
    /// The level of the flooding tree whose nodes a fault hits. The hubs are level 0.
    pub(crate) level: Option<u32>,
    pub(crate) nodes: NodeCount,
    pub(crate) row_count: Option<u32>,
    pub(crate) peak_rate: u32,
    pub(crate) connection_count: u32,
    pub(crate) interval_ms: u32,
    pub(crate) percent: f64,
    pub(crate) disk: Disk,
    /// `None` selects the default for `disk`.
    pub(crate) table: Option<TableState>,
    pub(crate) quiet: bool,
}

impl Phase {
    /// Returns the defaults of `kind`, and the keys that it takes besides the common ones.
    fn create_default(text: &str, kind: Kind) -> (Self, &'static [&'static str]) {
        let (duration_seconds, recovery_seconds, keys): (_, _, &[&str]) = match kind {
            Kind::Idle => (10, 0, &[]),
            Kind::Steady => (30, 0, &[]),
            Kind::BulkOwner | Kind::BulkSpread => (3, 3, &["rows"]),
            Kind::Burst => (5, 10, &["peak", "rows"]),
            Kind::Flood => (15, 2, &["rows", "connections"]),
            Kind::Overload => (10, 20, &["peak"]),
            Kind::Repeat => (10, 0, &["interval"]),
            Kind::Malformed => (10, 0, &[]),
            Kind::Cut => (30, 20, &["region", "nodes", "quiet"]),
            Kind::Pause => (4, 6, &["region", "level", "nodes"]),
            Kind::StallDisk => (15, 5, &["region", "level", "nodes"]),
            Kind::Starve | Kind::NodeLoss => (15, 5, &["region", "level", "nodes", "percent"]),
            Kind::Kill => (16, 10, &["region", "level", "nodes", "disk", "table"]),
            Kind::Restart => (10, 0, &["region", "level", "nodes", "disk", "table"]),
            Kind::RollingRestart => (30, 10, &["region", "nodes", "table"]),
        };
        let phase = Self {
            text: text.to_owned(),
            kind,
            duration_seconds,
            recovery_seconds,
            change_rate: (kind == Kind::Idle).then_some(0),
            loss_percent: 0.0,
            cap_megabits: if kind == Kind::Cut { 100 } else { 0 },
            region: None,
            level: None,
            nodes: match kind {
                Kind::RollingRestart => NodeCount::Percent(100.0),
                Kind::Cut | Kind::Kill | Kind::Restart => NodeCount::Exact(1),
                _ => NodeCount::Percent(10.0),
            },
            row_count: None,
            peak_rate: if kind == Kind::Overload { 20_000 } else { 200_000 },
            connection_count: 32,
            interval_ms: 2000,
            percent: if kind == Kind::Starve { 5.0 } else { 20.0 },
            disk: Disk::Current,
            table: None,
            quiet: false,
        };
        (phase, keys)
    }

    fn set_value(&mut self, key: &str, value: &str) -> Result<()> {
        let without_unit = |unit| value.strip_suffix(unit).unwrap_or(value);
        match key {
            "duration" => self.duration_seconds = parse_number(without_unit('s'), 1..=MAX_SECONDS)?,
            "recovery" => self.recovery_seconds = parse_number(without_unit('s'), 0..=MAX_SECONDS)?,
            "rate" => self.change_rate = Some(parse_number(value, 0..=1_000_000)?),
            "loss" => self.loss_percent = parse_number(without_unit('%'), 0.0..=100.0)?,
            "cap" => self.cap_megabits = parse_number(value, 0..=100_000)?,
            "region" => self.region = Some(value.to_owned()),
            "level" => self.level = Some(parse_number(value, 0..=4)?),
            "nodes" if value.ends_with('%') => {
                self.nodes = NodeCount::Percent(parse_number(without_unit('%'), 0.0..=100.0)?);
            }
            "nodes" => self.nodes = NodeCount::Exact(parse_number(value, 0..=usize::from(u16::MAX))?),
            // The other kinds put all rows in one transaction.
            "rows" if self.kind == Kind::BulkSpread => self.row_count = Some(parse_number(value, 1..=100_000_000)?),
            "rows" => self.row_count = Some(parse_number(value, 1..=250_000)?),
            "peak" => self.peak_rate = parse_number(value, 1..=10_000_000)?,
            "connections" => self.connection_count = parse_number(value, 1..=4000)?,
            "interval" => self.interval_ms = parse_number(value.strip_suffix("ms").unwrap_or(value), 1..=60_000)?,
            "percent" => self.percent = parse_number(without_unit('%'), 1.0..=99.0)?,
            "quiet" => self.quiet = value.parse()?,
            "table" => {
                self.table = Some(match value {
                    "kept" => TableState::Kept,
                    "deleted" => TableState::Deleted,
                    _ => bail!("expected kept or deleted"),
                });
            }
            _ => {
                self.disk = match value {
                    "current" => Disk::Current,
                    "old" => Disk::Old,
                    "empty" => Disk::Empty,
                    _ => bail!("expected current, old or empty"),
                }
            }
        }
        Ok(())
    }
}

impl FromStr for Phase {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, settings) = text.split_once(':').unwrap_or((text, ""));
        let kind = Kind::from_str(name, true).map_err(|_| {
            let values = Kind::value_variants().iter().filter_map(Kind::to_possible_value);
            let names: Vec<_> = values.map(|value| value.get_name().to_owned()).collect();
            anyhow!("unknown phase {name:?}: expected one of {}", names.join(", "))
        })?;
        let (mut phase, own_keys) = Self::create_default(text, kind);
        let keys = [&COMMON_KEYS, own_keys].concat();
        for setting in settings.split(',').filter(|setting| !setting.is_empty()) {
            let (key, value) = setting.split_once('=').unwrap_or((setting, ""));
            ensure!(keys.contains(&key), "phase {text:?}: unknown key {key:?}: expected one of {}", keys.join(", "));
            phase.set_value(key, value).with_context(|| format!("phase {text:?}: invalid {key} {value:?}"))?;
        }
        if (phase.region.is_some() || phase.level.is_some()) && kind != Kind::Cut && !settings.contains("nodes=") {
            phase.nodes = NodeCount::Percent(100.0);
        }
        Ok(phase)
    }
}

fn parse_number<T: FromStr + PartialOrd + Display>(text: &str, range: RangeInclusive<T>) -> Result<T> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.with_context(|| format!("expected a number from {} to {}", range.start(), range.end()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_without_a_node_count_means_the_whole_region() {
        let phase: Phase = "kill:region=iad,duration=20s,loss=1%".parse().unwrap();
        assert_eq!((phase.nodes.resolve(300), phase.duration_seconds, phase.loss_percent), (300, 20, 1.0));
        assert_eq!("kill:nodes=50%,region=iad".parse::<Phase>().unwrap().nodes.resolve(13), 7);
    }

    #[test]
    fn only_a_spread_bulk_change_may_exceed_one_transaction() {
        assert_eq!("bulk-spread:rows=400000".parse::<Phase>().unwrap().row_count, Some(400_000));
        assert!("bulk-owner:rows=400000".parse::<Phase>().is_err());
    }

    #[test]
    fn errors_name_the_offending_text() {
        for (text, expected) in
            [("stead", "\"stead\""), ("steady:disk=old", "\"disk\""), ("steady:loss=101", "\"101\"")]
        {
            let message = text.parse::<Phase>().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
