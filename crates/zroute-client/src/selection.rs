//! The filters, the policy and the key of a lookup.

use std::time::Duration;

/// Which of an app's routes a lookup returns, and in which order. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RouteSelection {
    /// Only instances in this region.
    pub region: Option<String>,
    /// Only instances in these regions. An empty list is an error.
    pub regions: Option<Vec<String>>,
    /// Only instances with this id.
    pub id: Option<String>,
    /// Only instances whose metadata has all of these entries.
    pub metadata: Vec<(String, String)>,
    /// Only instances with this named port, at that port.
    pub port: Option<String>,
    /// The nearest regions count as one until they have this many routes.
    pub min_routes: Option<usize>,
    /// `KEY:VALUE:PERCENT`: that share of the lookups, or of the keys, gets the instances with the metadata entry.
    pub split: Option<String>,
    /// The instances of a server that has been silent for 3.5 s come last in their region.
    pub avoid_overdue: bool,
    /// The `starting` and `suspended` instances instead of the routes.
    pub startable: bool,
    /// Orders each region's instances by this key, in the same way on every node.
    pub key: Option<String>,
    /// How long the agent waits for a first route, at most 60 s.
    pub wait: Option<Duration>,
}

impl RouteSelection {
    pub(crate) fn to_parameters(&self) -> Vec<(String, String)> {
        let fields = [
            ("region", self.region.clone()),
            ("regions", self.regions.as_ref().map(|names| names.join(","))),
            ("id", self.id.clone()),
            ("port", self.port.clone()),
            ("min_routes", self.min_routes.map(|count| count.to_string())),
            ("split", self.split.clone()),
            ("avoid_overdue", self.avoid_overdue.then(|| true.to_string())),
            ("startable", self.startable.then(|| true.to_string())),
            ("key", self.key.clone()),
            ("wait_seconds", self.wait.map(|wait| wait.as_secs_f64().to_string())),
        ];
        let fields = fields.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?)));
        fields.chain(self.metadata.iter().map(|(key, value)| (format!("metadata.{key}"), value.clone()))).collect()
    }
}
