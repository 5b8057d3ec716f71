//! What every component may use: the settings, the time, randomness, and the sinks for deadlines, counts and outputs.

use std::collections::VecDeque;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zroute_table::OwnerIndex;

use crate::config::Config;
use crate::counters::Counters;
use crate::data::label::NodeId;
use crate::event::Event;
use crate::limits::VERSION_LIMIT;
use crate::pass_budget::PassBudget;
use crate::rejection::InputError;
use crate::timers::{Time, Timers};

/// Bytes of a rejected input that are kept for the quarantine.
const SAMPLE_BYTES: usize = 256;
/// Undelivered events beyond which rejections are only counted.
const MAX_QUEUED_EVENTS: usize = 4096;

/// Input that a component has refused, until the node reports it.
#[derive(Debug)]
pub(crate) struct RejectedInput {
    pub source: Option<NodeId>,
    pub error: InputError,
    pub sample: Vec<u8>,
}

pub(crate) struct Environment {
    pub config: Config,
    pub id: NodeId,
    pub own_index: OwnerIndex,
    /// Identifies this process.
    pub incarnation: u64,
    pub started_at: Time,
    unix_time_at_start_us: u64,
    /// The time of the current call.
    pub now: Time,
    pub rng: Xoshiro256PlusPlus,
    pub timers: Timers,
    pub pass_budget: PassBudget,
    pub counters: Counters,
    /// Outputs for the driver.
    pub events: VecDeque<Event>,
    pub rejections: VecDeque<RejectedInput>,
}

impl Environment {
    pub(crate) fn new(config: Config, own_index: OwnerIndex, now: Time, unix_time_us: u64, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            id: NodeId::from_name(&config.node),
            config,
            own_index,
            incarnation: (unix_time_us / 1000) << 20 | rng.random_range(0..1 << 20),
            started_at: now,
            unix_time_at_start_us: unix_time_us,
            now,
            rng,
            timers: Timers::new(),
            pass_budget: PassBudget::default(),
            counters: Counters::default(),
            events: VecDeque::new(),
            rejections: VecDeque::new(),
        }
    }

    /// Returns the Unix time at the start plus the uptime, in microseconds. Later steps of the wall clock have no effect.
    pub(crate) fn get_unix_time_us(&self) -> u64 {
        self.unix_time_at_start_us.saturating_add((self.now - self.started_at).as_micros() as u64)
    }

    pub(crate) fn get_unix_time_ms(&self) -> u64 {
        self.get_unix_time_us().min(VERSION_LIMIT) / 1000
    }

    /// Quarantines input that is the fault of `source`.
    pub(crate) fn reject(&mut self, source: Option<NodeId>, error: InputError, input: &[u8]) {
        self.counters.rejected_inputs += 1;
        if self.events.len() + self.rejections.len() < MAX_QUEUED_EVENTS {
            let sample = input[..input.len().min(SAMPLE_BYTES)].to_vec();
            self.rejections.push_back(RejectedInput { source, error, sample });
        }
    }

    /// Returns `interval` scaled by a random factor from 0.75 to 1.25.
    pub(crate) fn add_jitter(&mut self, interval: Time) -> Time {
        interval.mul_f32(self.rng.random_range(0.75..1.25))
    }
}
