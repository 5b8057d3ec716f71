//! The options that decide which instance gets a request. A platform would keep them for each app.

use clap::Args;
use hyper::header::{HeaderMap, HeaderName};
use zroute_table::{Selection, Split};

#[derive(Args)]
pub(crate) struct Policy {
    /// Also accept the host APP.DOMAIN, beside APP and the hosts of rows
    #[arg(long)]
    pub(crate) domain: Option<String>,

    /// Answer 503 while the table is stale, instead of using the last known routes
    #[arg(long)]
    pub(crate) refuse_stale: bool,

    /// Spill over to the next regions while the nearest have fewer routes
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    min_routes: usize,

    /// Send this share of the requests to the instances with a metadata entry, such as release:v2:5
    #[arg(long, value_name = "KEY:VALUE:PERCENT", value_parser = check_split)]
    split: Option<String>,

    /// Keep the requests with one value of this header on one instance
    #[arg(long, value_name = "NAME")]
    key_header: Option<HeaderName>,

    /// Wake a sleeping app with a POST to this URL, in which {node} and {id} stand for the instance
    #[arg(long, value_name = "URL")]
    pub(crate) start_url: Option<String>,
}

fn check_split(text: &str) -> Result<String, &'static str> {
    Split::parse(text).map(|_| text.to_owned()).ok_or("expected KEY:VALUE:PERCENT with an integer from 0 to 100")
}

impl Policy {
    /// Returns the selection for a request with `headers`.
    pub(crate) fn create_selection<'a>(&'a self, headers: &'a HeaderMap) -> Selection<'a> {
        let mut selection = Selection::default().with_min_routes(self.min_routes).with_avoid_overdue();
        selection.split = self.split.as_deref().and_then(Split::parse);
        selection.key = self.key_header.as_ref().and_then(|name| headers.get(name)).map(|value| value.as_bytes());
        selection
    }
}
