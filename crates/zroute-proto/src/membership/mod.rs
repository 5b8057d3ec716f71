//! Membership, derived from the link map: who is alive, which links to keep, and which region is nearest.

mod dialing;
pub(crate) mod graph;
pub(crate) mod link_map;
mod liveness;
mod lost_state;
pub(crate) mod member;
pub(crate) mod peering;
mod record_pacing;
pub(crate) mod regions;
mod relay_tree;
pub(crate) mod segments;
mod suspicion;
pub(crate) mod visibility;
