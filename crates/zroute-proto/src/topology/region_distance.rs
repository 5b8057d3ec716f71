//! Whether a node is where its region's name says. One that is not must not speak for the region's distances.

use std::time::Duration;

use super::{Context, Topology};
use crate::timers::millis;
use crate::wire::RegionDistance;

/// The longest round trip within a region. Zones of one region are up to 2 ms apart, and the closest regions 7 ms.
const MAX_NEAR_RTT: Duration = millis(5);
/// A link shows that its ends are far apart only at this age, when some sample has met no queue.
const MIN_FAR_LINK_AGE: Duration = millis(3000);

impl Topology {
    /// Returns this node's distance from its region. `Near` is final, so that load never changes it.
    pub(super) fn measure_region_distance(&self, cx: &Context<'_>) -> RegionDistance {
        let published = self.members[cx.env.own_index].record.region_distance;
        let links = cx.links.iter_links().filter(|link| link.is_working && link.is_in_region());
        match (published, links.min_by_key(|link| link.rtt.get())) {
            (_, Some(link)) if link.rtt.get() <= MAX_NEAR_RTT => RegionDistance::Near,
            (RegionDistance::Unmeasured, Some(link)) if cx.env.now >= link.opened_at + MIN_FAR_LINK_AGE => {
                RegionDistance::Far { rtt_ms: link.rtt.get().as_millis().try_into().unwrap_or(u16::MAX) }
            }
            (RegionDistance::Far { .. }, None) => RegionDistance::Unmeasured,
            _ => published,
        }
    }

    /// Schedules a link record if the last one has another distance.
    pub(super) fn publish_region_distance(&self, cx: &mut Context<'_>) {
        if self.measure_region_distance(cx) != self.members[cx.env.own_index].record.region_distance {
            self.schedule_own_record(cx);
        }
    }
}
