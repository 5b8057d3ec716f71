//! Logs members that join, die, return, are masked or are purged. Changes within one interval share a line.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use zroute_client::Verdict;
use zroute_proto::{MemberView, Node, NodeId, Time};

use super::views::get_verdict;

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// A line has the count of all members that changed, and at most this many of their names and regions.
const MAX_LOGGED_NAMES: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Condition {
    Alive,
    Masked,
    Dead,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Transition {
    Joined,
    Returned,
    Masked,
    Unmasked,
    Died,
    Purged,
}

struct KnownMember {
    node: Box<str>,
    region: Box<str>,
    condition: Condition,
    /// The last comparison that found the member.
    seen_time: Time,
}

/// The members as they were last logged.
#[derive(Default)]
pub(super) struct MemberLog {
    members: HashMap<NodeId, KnownMember>,
    next_comparison_time: Time,
    /// [`Node::get_member_revision`] at the last comparison, which reads every member.
    compared_revision: u64,
}

fn get_condition(member: &MemberView<'_>) -> Condition {
    match (member.is_alive, get_verdict(member)) {
        (false, _) => Condition::Dead,
        (true, Verdict::Masked) => Condition::Masked,
        (true, _) => Condition::Alive,
    }
}

fn list_transitions(previous: Option<Condition>, current: Condition) -> &'static [Transition] {
    match (previous, current) {
        _ if previous == Some(current) => &[],
        (_, Condition::Dead) => &[Transition::Died],
        (None, Condition::Alive) => &[Transition::Joined],
        (None, Condition::Masked) => &[Transition::Joined, Transition::Masked],
        (Some(Condition::Dead), Condition::Alive) => &[Transition::Returned],
        (Some(Condition::Dead), Condition::Masked) => &[Transition::Returned, Transition::Masked],
        (Some(_), Condition::Masked) => &[Transition::Masked],
        (Some(_), Condition::Alive) => &[Transition::Unmasked],
    }
}

impl MemberLog {
    /// Logs how the other members differ from the previous comparison, unless that was within [`COMPARISON_INTERVAL`].
    pub(super) fn log_changes(&mut self, now: Time, node: &Node, own_name: &str) {
        if now < self.next_comparison_time || node.get_member_revision() == self.compared_revision {
            return;
        }
        (self.next_comparison_time, self.compared_revision) = (now + COMPARISON_INTERVAL, node.get_member_revision());
        let mut changes = BTreeMap::<Transition, Vec<(&str, &str)>>::new();
        for member in node.iter_members().filter(|member| member.node != own_name) {
            // A new member counts as dead until a link to it is known.
            if member.dead_for.is_some_and(|time| time < COMPARISON_INTERVAL) && !self.members.contains_key(&member.id)
            {
                continue;
            }
            let condition = get_condition(&member);
            let previous = self.members.get_mut(&member.id).map(|known| {
                known.seen_time = now;
                std::mem::replace(&mut known.condition, condition)
            });
            if previous.is_none() {
                // The record of a joining member can arrive before a link to it, which is no death.
                if condition == Condition::Dead {
                    continue;
                }
                let (node, region) = (member.node.into(), member.region.into());
                self.members.insert(member.id, KnownMember { node, region, condition, seen_time: now });
            }
            for &transition in list_transitions(previous, condition) {
                changes.entry(transition).or_default().push((member.node, member.region));
            }
        }
        let purged: Vec<_> = self.members.extract_if(|_, known| known.seen_time != now).collect();
        for (_, known) in &purged {
            changes.entry(Transition::Purged).or_default().push((&known.node, &known.region));
        }
        changes.into_iter().for_each(|(transition, members)| log_transition(transition, members));
    }
}

fn log_transition(transition: Transition, members: Vec<(&str, &str)>) {
    let count = members.len();
    let (nodes, regions) = members.into_iter().unzip();
    let (nodes, regions) = (format_names(nodes), format_names(regions));
    match transition {
        Transition::Joined => tracing::info!(count, nodes, regions, "members are alive"),
        Transition::Returned => tracing::info!(count, nodes, regions, "members have returned"),
        Transition::Masked => tracing::warn!(count, nodes, regions, "members are masked"),
        Transition::Unmasked => tracing::info!(count, nodes, regions, "members are no longer masked"),
        Transition::Died => tracing::warn!(count, nodes, regions, "members are dead"),
        Transition::Purged => tracing::info!(count, nodes, regions, "members are purged"),
    }
}

pub(super) fn format_names(mut names: Vec<&str>) -> String {
    names.sort_unstable();
    names.dedup();
    if names.len() > MAX_LOGGED_NAMES {
        names.truncate(MAX_LOGGED_NAMES);
        names.push("...");
    }
    names.join(",")
}
