//! Converts the state machine's view of the fleet into the API's types, on the protocol thread.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tokio::sync::mpsc;
use zroute_client::{ExplainedInstance, Member, MemberStatus, Region, RegionLink, Status, SurveyNode, Verdict};
use zroute_proto::wire::{Phase, RegionDistance};
use zroute_proto::{MemberView, NodeId, OVERDUE_LAG, RemoveError, SurveyReport, UnroutableReason};
use zroute_table::Standing;

use super::member_log::format_names;
use super::{Agent, Driver, OwnerView, RowFilter, Sample};

/// A log write that takes longer is reported as a warning.
const DISK_STALL_THRESHOLD: Duration = Duration::from_secs(5);
pub(crate) const MAX_MISSING_OWNERS: usize = 100;
/// Bounds the series of `member_lag_seconds`.
const MAX_LAGGING_MEMBERS: usize = 10;

/// What the table holds of the owners that a listing selects.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Completeness {
    Complete,
    /// Changes may be missing, for any length of time. The listing has every row that lookups can return.
    LastKnown,
    /// All rows of an owner are hidden until this node has caught up with it.
    AwaitingRows,
}

pub(super) fn get_verdict(member: &MemberView<'_>) -> Verdict {
    match member.unroutable_reason {
        None => Verdict::Routable,
        Some(UnroutableReason::Dead) => Verdict::Dead,
        Some(UnroutableReason::Muted) => Verdict::Muted,
        Some(UnroutableReason::Drained) => Verdict::Drained,
        Some(
            UnroutableReason::OverBudget(_)
            | UnroutableReason::Masked
            | UnroutableReason::CatchingUp
            | UnroutableReason::MissingStop
            | UnroutableReason::OwnerStarting,
        ) => Verdict::Masked,
    }
}

fn get_lag_ms(member: &MemberView<'_>) -> Option<u64> {
    member.lag.map(|lag| lag.as_millis() as u64)
}

fn get_member_status(member: &MemberView<'_>) -> MemberStatus {
    if member.is_alive { MemberStatus::Alive } else { MemberStatus::Dead }
}

/// Returns what the start waits for, if no timeout makes it ready.
fn describe_blocked_start(status: &zroute_proto::Status) -> Option<String> {
    if let Some(address) = status.conflicting_address {
        return Some(format!("peers still count an agent with this node name as alive, at {address}"));
    }
    if let Some(holder) = &status.awaited_holder {
        return Some(format!("this node is recovering rows that its disk lacks from {holder}"));
    }
    status.awaits_quorum.then(|| {
        format!(
            "this node has started without its route table, and waits to recover its rows from a ready server or \
             most servers of the fleet; it reaches {} of {} servers, itself included; a server that is the whole fleet \
             needs `bootstrap`",
            status.alive_count, status.expected_member_count
        )
    })
}

fn describe_unverified_rows(status: &zroute_proto::Status) -> Option<String> {
    let holder = status.silent_holder.as_ref()?;
    Some(format!(
        "this node's rows from before its start are conflicts, since {holder} may hold changes that its disk has lost; \
         write them again, or repair or remove that server"
    ))
}

/// An isolated node has another warning, since its empty answers are stale.
fn describe_dead_majority(status: &zroute_proto::Status) -> Option<String> {
    let zroute_proto::Status { alive_count, dead_count, is_isolated, .. } = *status;
    (dead_count > alive_count && !is_isolated).then(|| {
        format!(
            "{dead_count} of {} servers are dead or cut off from this node, so apps that run only there get empty \
             answers; remove the servers that are gone",
            alive_count + dead_count
        )
    })
}

pub(super) fn create_owner_view(member: &MemberView<'_>) -> OwnerView {
    OwnerView {
        id: member.id,
        node: member.node.to_owned(),
        region: member.region.to_owned(),
        status: get_member_status(member),
        is_readable: member.is_readable,
        verdict: get_verdict(member),
        // The set changes while its owner is masked, and each change would copy it if a view shared it.
        withdrawn_dots: member.withdrawn_dots.filter(|_| member.unroutable_reason.is_none()).cloned(),
    }
}

impl Agent {
    pub(crate) fn get_node_name(&self) -> &str {
        &self.constant_status.node
    }

    pub(crate) fn get_region_name(&self) -> &str {
        &self.constant_status.region
    }

    /// Returns the verdict on `member` for a response that does not say whether the table is stale.
    pub(super) fn get_effective_verdict(&self, member: &MemberView<'_>) -> Verdict {
        // A stale table keeps each owner routable, but lookups return its rows only as last known.
        if member.is_routable && member.node != self.get_node_name() && !self.table.is_fresh() {
            Verdict::Masked
        } else {
            get_verdict(member)
        }
    }

    /// Returns the status. An agent that is shutting down reports that it is not ready.
    pub(crate) async fn get_status(&self) -> Status {
        let status = self.protocol.run_query(|driver| driver.get_status()).await;
        let mut status = status.unwrap_or_else(|_| self.constant_status.clone());
        status.warnings.extend(self.list_warnings());
        status.quarantine_count = self.quarantine.get_entry_count() as u64;
        status
    }
}

impl Driver {
    fn get_status(&self) -> Status {
        let status = self.node.get_status();
        let is_ready = self.agent.is_published() && status.phase == Phase::Ready;
        let own_member = self.node.get_member(NodeId::from_name(self.agent.get_node_name()));
        let mut warnings = self.list_network_warnings(&status);
        warnings.extend(describe_blocked_start(&status));
        warnings.extend(describe_unverified_rows(&status).filter(|_| self.count_own_conflicts() > 0));
        let log_wait = self.get_pending_log_duration();
        if log_wait >= DISK_STALL_THRESHOLD {
            warnings.push(format!("the disk has not completed a write to the log for {} s", log_wait.as_secs()));
        }
        warnings.extend(self.describe_incomplete_table(&status).filter(|_| is_ready));
        warnings.extend(describe_dead_majority(&status).filter(|_| is_ready));
        warnings.extend(self.describe_misplaced_members());
        let muted_members = self.node.iter_members().filter(|member| get_verdict(member) == Verdict::Muted);
        let muted_nodes = format_names(muted_members.map(|member| member.node).collect());
        if !muted_nodes.is_empty() {
            warnings
                .push(format!("these live servers are muted here, so their instances are not routed: {muted_nodes}"));
        }
        if status.voided_transaction_count > 0 {
            let count = status.voided_transaction_count;
            warnings
                .push(format!("peers have reported {count} times that they quarantined a transaction of this node"));
        }
        Status {
            ready: is_ready,
            fresh: self.agent.table.is_fresh(),
            row_count: status.row_count as u64,
            digest: format!("{:016x}", status.digest),
            version: own_member.as_ref().map_or(0, get_highest_version),
            drained: own_member.is_some_and(|member| member.is_drained),
            alive_count: status.alive_count as u64,
            dead_count: status.dead_count as u64,
            masked_count: status.unconfirmed_count as u64,
            link_count: status.link_count as u64,
            change_count: status.applied_change_count,
            warnings,
            key_fingerprints: self.key_fingerprints.clone(),
            uptime_seconds: self.get_time().as_secs(),
            ..self.agent.constant_status.clone()
        }
    }

    /// Names the live servers that are far from all their neighbors in their region, if the fleet has regions to order.
    fn describe_misplaced_members(&self) -> Option<String> {
        self.node.get_region_order().nth(1)?;
        let describe_member = |member: MemberView<'_>| match member.region_distance {
            RegionDistance::Far { rtt_ms } if member.is_alive => {
                Some(format!("{} ({rtt_ms} ms from {})", member.node, member.region))
            }
            _ => None,
        };
        let descriptions = Vec::from_iter(self.node.iter_members().filter_map(describe_member));
        let names = format_names(descriptions.iter().map(String::as_str).collect());
        (!names.is_empty())
            .then(|| format!("these servers are far from the others of their region, so check their `region`: {names}"))
    }

    /// Returns why apps without a route get a stale answer, if they do.
    fn describe_incomplete_table(&self, status: &zroute_proto::Status) -> Option<String> {
        let describe_excess = |member: MemberView<'_>| match member.unroutable_reason {
            Some(UnroutableReason::OverBudget(budget)) => {
                Some(format!("changes of {} exceed the budget for {budget}", member.node))
            }
            Some(UnroutableReason::MissingStop) => Some(format!("a stop by {} has not arrived", member.node)),
            Some(UnroutableReason::OwnerStarting) => {
                Some(format!("the agent of {} has not ended its start", member.node))
            }
            _ => None,
        };
        let owner_count = status.incomplete_owner_count;
        let cause = if status.is_isolated {
            "this node hears none of its peers".to_owned()
        } else {
            (owner_count > 0)
                .then(|| self.node.iter_members().find_map(describe_excess))?
                .unwrap_or_else(|| format!("this node has not caught up with {owner_count} of the servers"))
        };
        Some(format!("the table is incomplete, so apps without a live route get stale answers: {cause}"))
    }

    fn get_pending_log_duration(&self) -> Duration {
        self.log_write_time.map_or(Duration::ZERO, |start_time| self.get_time() - start_time)
    }

    pub(crate) fn list_members(&self) -> Vec<Member> {
        let convert_member = |(verdict, member): (Verdict, MemberView<'_>)| Member {
            node: member.node.to_owned(),
            region: member.region.to_owned(),
            address: member.address,
            status: get_member_status(&member),
            routable: member.is_routable && verdict == Verdict::Routable,
            verdict,
            row_count: self.node.count_listed_rows(&member) as u64,
            version: get_highest_version(&member),
            link_count: if member.is_alive { member.links.len() as u64 } else { 0 },
            change_count: member.change_count,
            dead_seconds: member.dead_for.map(|duration| duration.as_secs()),
            lag_ms: get_lag_ms(&member),
        };
        self.node
            .iter_members()
            .map(|member| (self.agent.get_effective_verdict(&member), member))
            .map(convert_member)
            .collect()
    }

    /// Returns what a listing of `filter` with last known rows may lack.
    pub(crate) fn get_completeness(&self, filter: &RowFilter) -> Completeness {
        let members = self.node.iter_members().filter(|member| member.may_lack_rows && filter.matches_location(member));
        let by_member = members.map(|member| {
            let is_over_budget = matches!(member.unroutable_reason, Some(UnroutableReason::OverBudget(_)));
            if member.is_last_known || member.is_drained || is_over_budget {
                Completeness::LastKnown
            } else {
                Completeness::AwaitingRows
            }
        });
        let gap_apps = self.node.table().get_gap_apps();
        let has_gap = filter.app.as_ref().map_or(!gap_apps.is_empty(), |app| gap_apps.contains(app));
        let by_table = (has_gap || self.node.has_refused_member()).then_some(Completeness::LastKnown);
        by_member.chain(by_table).max().unwrap_or(Completeness::Complete)
    }

    /// Returns the first owners by name whose changes this node does not have or does not use.
    pub(crate) fn list_missing_owners(&self) -> BTreeMap<String, Verdict> {
        let owners =
            self.node.iter_members().filter(|member| !member.is_readable || get_verdict(member) == Verdict::Masked);
        let mut owners: Vec<_> = owners.map(|member| (member.node, get_verdict(&member))).collect();
        owners.sort_unstable_by_key(|&(node, _)| node);
        owners.into_iter().take(MAX_MISSING_OWNERS).map(|(node, verdict)| (node.to_owned(), verdict)).collect()
    }

    /// Returns the first names of the owners that a listing of `filter` leaves out, and that may have matching rows.
    pub(crate) fn list_omitted_owners(&self, filter: &RowFilter) -> Vec<String> {
        let table = self.node.table();
        let has_rows = |member: &MemberView<'_>| match &filter.id {
            Some(id) => table.get_row(member.index, id).is_some_and(|row| row.standing != Standing::Removed),
            None => self.node.count_listed_rows(member) > 0,
        };
        let members = self.node.iter_members().filter(|member| !member.is_readable && filter.matches_location(member));
        let mut names =
            Vec::from_iter(members.filter(|member| member.may_lack_rows || has_rows(member)).map(|member| member.node));
        names.sort_unstable();
        names.into_iter().take(MAX_MISSING_OWNERS).map(str::to_owned).collect()
    }

    /// Sets the lag of each instance's owner.
    pub(crate) fn add_owner_lags(&self, mut instances: Vec<ExplainedInstance>) -> Vec<ExplainedInstance> {
        for instance in &mut instances {
            let member = self.node.get_member(NodeId::from_name(&instance.node));
            instance.lag_ms = member.as_ref().and_then(get_lag_ms);
        }
        instances
    }

    /// Returns the highest lag of a live member in each region, and the lags of the members that are the most overdue.
    fn collect_lag_samples(&self) -> Vec<Sample> {
        let (mut region_lags, mut overdue_lags) = (BTreeMap::<&str, Duration>::new(), Vec::new());
        for member in self.node.iter_members().filter(|member| member.is_alive) {
            let Some(lag) = member.lag else { continue };
            let region_lag = region_lags.entry(member.region).or_default();
            *region_lag = lag.max(*region_lag);
            overdue_lags.extend((lag >= OVERDUE_LAG).then_some((Reverse(lag), member.node)));
        }
        overdue_lags.sort_unstable();
        let region_samples = region_lags.into_iter().map(|(region, lag)| {
            Sample::from_seconds("region_lag_seconds", "Age of the oldest heartbeat of a live member.", lag)
                .with_label("region", region)
        });
        let member_samples = overdue_lags.into_iter().take(MAX_LAGGING_MEMBERS).map(|(Reverse(lag), node)| {
            Sample::from_seconds("member_lag_seconds", "Age of a live member's heartbeat, if it is overdue.", lag)
                .with_label("member", node)
        });
        region_samples.chain(member_samples).collect()
    }

    pub(super) fn list_region_order(&self) -> Vec<String> {
        self.node.get_region_order().map(|(region, _)| region.to_owned()).collect()
    }

    pub(crate) fn list_regions(&self) -> Vec<Region> {
        /// Whether an end of a link is far from its region, and the link's RTT in milliseconds.
        type LinkRank = (bool, u16);
        #[derive(Default)]
        struct Totals<'a> {
            alive_count: u64,
            dead_count: u64,
            row_count: u64,
            /// The number of links to each other region, and the RTT of the best.
            links: BTreeMap<&'a str, (u64, Option<LinkRank>)>,
        }
        let mut totals_by_region = HashMap::<&str, Totals<'_>>::new();
        for member in self.node.iter_members() {
            let totals = totals_by_region.entry(member.region).or_default();
            totals.row_count += self.node.count_listed_rows(&member) as u64;
            totals.alive_count += u64::from(member.is_alive);
            totals.dead_count += u64::from(!member.is_alive);
            for link in member.links.iter().filter(|link| member.is_alive && link.is_working) {
                if let Some(peer) =
                    self.node.get_member(link.id).filter(|peer| peer.is_alive && peer.region != member.region)
                {
                    let (link_count, lowest_rtt) = totals.links.entry(peer.region).or_default();
                    *link_count += 1;
                    let is_far =
                        [&member, &peer].iter().any(|end| matches!(end.region_distance, RegionDistance::Far { .. }));
                    *lowest_rtt =
                        lowest_rtt.iter().copied().chain((link.rtt_ms > 0).then_some((is_far, link.rtt_ms))).min();
                }
            }
        }
        let convert_link = |(region, (link_count, rtt)): (&str, (u64, Option<LinkRank>))| RegionLink {
            region: region.to_owned(),
            link_count,
            rtt_ms: rtt.map(|(_, rtt_ms)| rtt_ms.into()),
        };
        let regions = self.node.get_region_order().filter_map(|(region, _)| {
            let Totals { alive_count, dead_count, row_count, links } = totals_by_region.remove(region)?;
            let links = links.into_iter().map(convert_link).collect();
            Some(Region { region: region.to_owned(), alive_count, dead_count, row_count, links })
        });
        regions.collect()
    }

    pub(crate) fn has_incomplete_member(&self) -> bool {
        self.node.get_status().incomplete_owner_count > 0
    }

    pub(crate) fn count_unnamed_members(&self) -> u64 {
        self.node.get_status().unnamed_member_count as u64
    }

    pub(crate) fn list_dead_members(&self) -> Vec<String> {
        self.node.iter_members().filter(|member| !member.is_alive).map(|member| member.node.to_owned()).collect()
    }

    pub(crate) fn has_member(&self, node: &str) -> bool {
        self.node.get_member(NodeId::from_name(node)).is_some()
    }

    pub(crate) fn remove_member(&mut self, node: &str) -> Result<(), RemoveError> {
        self.node.remove_member(self.get_time(), node).inspect(|()| tracing::info!(node, "removed a member"))
    }

    /// Returns the live members, as if none had answered, and the receiver of their answers.
    pub(crate) fn start_survey(&mut self) -> (HashMap<NodeId, SurveyNode>, mpsc::Receiver<(NodeId, SurveyReport)>) {
        let (sender, receiver) = mpsc::channel(zroute_table::MAX_OWNERS);
        self.survey = Some((self.node.start_survey(self.get_time()), sender));
        let nodes = self.node.iter_members().filter(|member| member.is_alive).map(|member| {
            (
                member.id,
                SurveyNode { node: member.node.to_owned(), region: member.region.to_owned(), ..SurveyNode::default() },
            )
        });
        (nodes.collect(), receiver)
    }

    pub(crate) fn repeat_survey(&mut self, nodes: Vec<NodeId>) {
        if let Some((survey, _)) = self.survey {
            self.node.repeat_survey(self.get_time(), survey, nodes);
        }
    }

    fn count_own_conflicts(&self) -> u64 {
        let own = self.node.get_member(NodeId::from_name(self.agent.get_node_name()));
        let rows = own.iter().flat_map(|own| self.node.get_own_table().iter_rows(own.index));
        rows.filter(|row| row.standing == Standing::Conflict).count() as u64
    }

    pub(crate) fn collect_samples(&self) -> Vec<Sample> {
        let (status, transport) = (self.node.get_status(), self.transport.get_statistics());
        let log_wait = self.get_pending_log_duration();
        let mut samples = vec![
            Sample::from_seconds("log_write_pending_seconds", "Age of the log write that is in progress.", log_wait),
            Sample::new(
                "table_bytes",
                "Memory of the route table and its indexes.",
                self.node.table().get_used_bytes() as u64,
            ),
            Sample::new("writers", "Writers that this node's name has had.", status.writer_count as u64),
            Sample::new(
                "conflicting_rows",
                "Rows of this node on which its histories disagree.",
                self.count_own_conflicts(),
            ),
            Sample::new("links", "Working links to neighbors.", status.link_count as u64),
            Sample::new("hub", "Whether this node holds links to other regions.", status.is_hub.into()),
            Sample::new("fetching_owners", "Owners of which known versions are missing.", status.fetch_count as u64),
            Sample::new("gossip_sent_packets_total", "UDP packets sent.", transport.sent_packets),
            Sample::new("gossip_sent_bytes_total", "UDP payload bytes sent.", transport.sent_bytes),
            Sample::new("gossip_received_packets_total", "UDP packets received.", transport.received_packets),
            Sample::new("gossip_received_bytes_total", "UDP payload bytes received.", transport.received_bytes),
            Sample::new("gossip_send_errors_total", "UDP packets that the kernel refused.", transport.send_errors),
            Sample::new("gossip_rejected_packets_total", "Malformed or replayed packets.", transport.rejected_packets),
            Sample::new("gossip_dropped_datagrams_total", "Datagrams that were not sent.", transport.dropped_datagrams),
            Sample::new("gossip_lost_bytes_total", "Bytes of QUIC packets declared lost.", transport.lost_bytes),
            Sample::new("gossip_connections", "Established connections.", transport.connection_count as u64),
            Sample::new("gossip_queued_bytes", "Message bytes not yet transmitted.", transport.queued_bytes as u64),
        ];
        let counters = self.node.get_counters().into_iter();
        samples.extend(
            counters.map(|counter| Sample::new(format!("{}_total", counter.name), counter.help, counter.value)),
        );
        samples.extend(self.peer_errors.collect_samples());
        samples.extend(self.collect_lag_samples());
        samples
    }
}

fn get_highest_version(member: &MemberView<'_>) -> u64 {
    member.versions.get_version_end().saturating_sub(1)
}
