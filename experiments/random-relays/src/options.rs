//! The parameters of one variant, and the conditions under which it runs.

use clap::value_parser;

/// The loss or failure of one run. Nodes fail at its start, and no node learns of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Scenario {
    /// No loss and no failure.
    Steady,
    /// 1% of the packets between regions are lost.
    Loss,
    /// 90% of the largest region are paused.
    PauseRegion,
    /// Two nodes of the largest region are paused, as many as it has hubs in the agent.
    PauseHubs,
    /// Eight nodes of the largest region are paused, as many as the level below the agent's hubs.
    PauseLevel,
    /// 80% of the largest region are killed.
    KillRegion,
    /// 10% of all nodes are killed.
    KillTenth,
}

/// Simulates flooding through random relays, and prints one line for each scenario.
#[derive(Clone, Debug, clap::Parser)]
pub(crate) struct Options {
    /// Number of nodes.
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u16).range(100..=10_000))]
    pub nodes: u16,
    /// Changes per second across the fleet.
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(10..=20_000))]
    pub rate: u32,
    /// Relays of each region in each slot. Each receives one shard of a change.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=16))]
    pub relays: u8,
    /// Shards that decode a change. With 1, each shard is a plain copy.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=16))]
    pub data_shards: u8,
    /// Merges the relays' plain copies at the first relay, so that a region has one tree in each slot.
    #[arg(long, conflicts_with = "data_shards")]
    pub single_tree: bool,
    /// Children of each node in a tree.
    #[arg(long, default_value_t = 18, value_parser = value_parser!(u16).range(2..))]
    pub fanout: u16,
    /// Length of a slot, which is the batching interval.
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u64).range(2..=100))]
    pub slot_ms: u64,
    /// Disables all pulls, which shows what the redundancy achieves alone.
    #[arg(long)]
    pub no_repair: bool,
    /// The scenarios to run.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "steady,loss,pause-region,pause-hubs,pause-level,kill-region,kill-tenth"
    )]
    pub scenarios: Vec<Scenario>,
    /// Seed of all random choices.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}
