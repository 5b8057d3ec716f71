//! Selects the observations to store. Storing all would take gigabytes: nodes times changes.
//!
//! It keeps every change of a sampled row, every lookup of one on its owner, every row of a malformed transaction, and
//! both answers of any pair in which a row goes backward. The others show a row at or ahead of its previous answer.

use foldhash::HashMap;

use crate::history::{Observation, Presence, Source};
use crate::plan::Time;
use crate::rows::{RowKey, Stamp, is_malformed};

#[derive(Default)]
struct RowState {
    /// The last event of the watch.
    watched: Option<Observation>,
    /// The first answer that showed the newest state, from the watch and from all other interfaces.
    newest: [Option<Observation>; 2],
    /// The stamp of the last suspicious answer that was stored. Repeats of it are not.
    reported: Option<Stamp>,
}

/// The answers that one node has given.
#[derive(Default)]
pub(crate) struct Filter {
    rows: HashMap<RowKey, RowState>,
    last_watch_time: Time,
}

impl Filter {
    /// Takes in an answer of `node` and returns the observations to store.
    pub(crate) fn select(&mut self, node: u16, mut observation: Observation, is_sampled: bool) -> Vec<Observation> {
        let state = self.rows.entry(observation.key).or_default();
        let is_watch = observation.source == Source::Watch;
        let mut is_change = state.newest.iter().all(Option::is_none);
        if is_watch {
            // Distinct times preserve the order of a stream in the history.
            self.last_watch_time = observation.end.max(self.last_watch_time + 1);
            observation.end = self.last_watch_time;
            if let Some(watched) = state.watched.filter(|_| !observation.is_present()) {
                (observation.stamp, observation.version) = (watched.stamp, watched.version);
            }
            is_change = state.watched.replace(observation).is_none_or(|watched| {
                (watched.stamp, watched.is_present()) != (observation.stamp, observation.is_present())
            });
        }

        let newer = state
            .newest
            .into_iter()
            .flatten()
            .find(|newest| newest.precedes(&observation) && observation.is_older_than(newest));
        if newer.is_some() || is_malformed(observation.stamp) {
            let is_repeat = state.reported.replace(observation.stamp) == Some(observation.stamp);
            let is_needed = !is_repeat || (is_sampled && is_change);
            return if is_needed { newer.into_iter().chain([observation]).collect() } else { Vec::new() };
        }

        let newest = &mut state.newest[usize::from(is_watch)];
        let get_rank = |answer: &Observation| (answer.stamp, answer.version, answer.presence == Presence::Deleted);
        if observation.presence != Presence::Omitted && newest.is_none_or(|old| get_rank(&old) < get_rank(&observation))
        {
            *newest = Some(observation);
        }
        let is_own_lookup = observation.key.owner == node && !is_watch;
        if is_sampled && (is_change || is_own_lookup) { vec![observation] } else { Vec::new() }
    }
}
