//! Monotonic counters for metrics.

macro_rules! define_counters {
    ($($name:ident: $help:literal,)*) => {
        #[derive(Clone, Debug, Default)]
        pub(crate) struct Counters {
            $(pub $name: u64,)*
        }

        impl Counters {
            pub(crate) fn list(&self) -> Vec<Counter> {
                vec![$(Counter { name: stringify!($name), help: $help, value: self.$name },)*]
            }
        }
    };
}

/// The value of one counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counter {
    /// Name in snake case, without prefix or suffix.
    pub name: &'static str,
    /// What it counts.
    pub help: &'static str,
    /// The count since the start.
    pub value: u64,
}

define_counters! {
    committed_changes: "Changes committed by this node",
    health_verdicts: "Changes that this node made to its rows for an ended lease or a changed check result",
    applied_changes: "Changes applied from transactions, this node's included",
    merged_snapshots: "Snapshots merged by sync",
    merged_entries: "Rows and tombstones received in merged snapshots",
    merged_pages: "Pages that preceded the last reply of a fetched snapshot",
    sliced_merges: "Snapshots of a masked owner that were merged in slices",
    abandoned_loads: "Partly stored snapshots that were rolled back",
    recovered_pages: "Pages that preceded the last reply of a recovery",
    served_snapshots: "Snapshots sent to peers",
    relayed_pages: "Pages passed on from a snapshot that this node was still loading",
    holder_queries: "Queries by a start for this node's own rows",
    recovered_snapshots: "Snapshots from which this node recovered its own rows",
    restored_replicas: "Owners whose rows the start has read from the checkpoint",
    checkpoint_rewrites: "Checkpoint files to which all owners were written",
    created_writers: "Writers that this node has created",
voided_transactions: "Reports by peers that they quarantined this node's versions",
    received_datagram_bytes: "Bytes received in hellos and in the live class",
    received_message_bytes: "Bytes received on the control, bulk and sync channels",
    duplicate_items: "Flooded items that had been received before",
    retransmitted_datagrams: "Datagrams sent again on request",
    received_deltas: "Transactions whose omitted fields were restored from the table",
    verbatim_requests: "Datagrams requested again because the table lacked the fields that they omitted",
    standby_subscriptions: "Subscriptions over a standby link to another region",
    congestion_reports: "Reports by neighbors that a link is congested",
    shed_owners: "Times that a congested link left an owner's transactions to sync",
    overruns: "Times that this node could not read its input in time, and asked for no transactions",
    supplier_probes: "Probes of a parent or hub whose next packet was overdue",
    parent_failovers: "Subscriptions to a backup uplink",
    assembled_transactions: "Transactions that were received in parts",
    dropped_bulk_transactions: "Transactions and parts that did not fit in a slow neighbor's queue",
    requested_bulk_items: "Transactions and parts requested over a backup path",
    skipped_inputs: "Inputs of kinds that only a later release knows",
    rejected_inputs: "Inputs from peers that were quarantined or deferred",
    digest_mismatches: "Owners found with equal versions and unequal rows",
    member_deaths: "Members that were declared dead",
    overdue_stops: "Times that an owner was masked because one of its stops had not arrived",
    host_suspensions: "Times that peers' clocks showed that this host's had stopped for over 5 s",
    withdrawn_links: "Neighbors withdrawn after silence",
    issued_records: "Link records issued by this node",
    log_failures: "Failed writes of the log",
}
