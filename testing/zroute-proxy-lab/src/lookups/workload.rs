//! Lookup requests over HTTP, DNS and shared memory, and the check of each answer.

use anyhow::{Result, ensure};
use clap::ValueEnum;
use memchr::memmem;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zroute_table::Reader;

use crate::dataset::{
    ROUTABLE_KIND, UNROUTABLE_KIND, format_app_name, format_segments, is_routable_address, list_prefix_segments,
};
use crate::generator::Workload;
use crate::http::{parse_response, write_get_request};

/// The header of a query with one question and one additional record, after its ID.
const DNS_HEADER_REST: [u8; 10] = [0, 0, 0, 1, 0, 0, 0, 0, 0, 1];

/// Class IN, then an OPT record that advertises 1,232 bytes.
const DNS_QUERY_END: [u8; 13] = [0, 1, 0, 0, 41, 0x04, 0xd0, 0, 0, 0, 0, 0, 0];

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub(super) enum Interface {
    /// GET /v1/routes/APP, with the default limit of 8
    Http,
    /// AAAA over UDP, up to 1,232 bytes
    DnsAaaa,
    /// SRV over UDP, up to 1,232 bytes
    DnsSrv,
}

/// Which apps are looked up.
#[derive(Clone, Copy)]
pub(super) enum Popularity {
    /// Each of this many apps equally.
    Flat(usize),
    /// This many apps, each in inverse proportion to its rank (Zipf's law).
    Skewed(usize),
    /// Only the app with this index.
    Single(usize),
}

impl Popularity {
    pub(super) fn sample_app(self, random: &mut SmallRng) -> usize {
        match self {
            Self::Flat(app_count) => random.random_range(0..app_count),
            Self::Skewed(app_count) => (app_count as f64).powf(random.random()) as usize - 1,
            Self::Single(app_index) => app_index,
        }
    }
}

/// Picks an instance of one app through shared memory, and checks it.
pub(super) fn pick_route(table: &Reader, popularity: Popularity, random: &mut SmallRng) -> Result<()> {
    let app_index = popularity.sample_app(random);
    let app = format_app_name(app_index);
    let picked = table.pick(&app, random.random());
    let is_right = matches!(&picked, Ok(Some(route)) if is_routable_address(route.address.ip(), app_index));
    ensure!(is_right, "wrong answer for {app}: {picked:?}");
    Ok(())
}

pub(super) struct LookupWorkload {
    interface: Interface,
    popularity: Popularity,
    random: SmallRng,
}

impl LookupWorkload {
    pub(super) fn new(interface: Interface, popularity: Popularity) -> Self {
        Self { interface, popularity, random: SmallRng::seed_from_u64(rand::random()) }
    }

    /// Returns how `segments` of an address appear in a response.
    fn encode_pattern(&self, segments: &[u16]) -> Vec<u8> {
        match self.interface {
            Interface::Http => format_segments(segments).into_bytes(),
            _ => segments.iter().flat_map(|segment| segment.to_be_bytes()).collect(),
        }
    }
}

impl Workload for LookupWorkload {
    /// The index of the app.
    type Request = usize;

    fn write_request(&mut self, output: &mut Vec<u8>) -> usize {
        let app_index = self.popularity.sample_app(&mut self.random);
        let app = format_app_name(app_index);
        let (prefix, record_type): (&[u8], u16) = match self.interface {
            Interface::Http => {
                write_get_request(output, "localhost", format_args!("/v1/routes/{app}"));
                return app_index;
            }
            Interface::DnsAaaa => (b"", 28),
            Interface::DnsSrv => (b"\x05_http\x04_tcp", 33),
        };
        let id = self.random.random::<u16>().to_be_bytes();
        let name: [&[u8]; 4] = [prefix, &[app.len() as u8], app.as_bytes(), b"\x06zroute\x08internal\x00"];
        for part in
            [&id[..], &DNS_HEADER_REST].into_iter().chain(name).chain([&record_type.to_be_bytes()[..], &DNS_QUERY_END])
        {
            output.extend_from_slice(part);
        }
        app_index
    }

    /// A right answer has an address of the app and no unroutable address.
    fn check_response(&mut self, &app_index: &usize, response: &[u8]) -> Result<bool> {
        if self.interface == Interface::Http && parse_response(response)?.is_none() {
            return Ok(false);
        }
        let contains =
            |kind, app| memmem::find(response, &self.encode_pattern(&list_prefix_segments(kind, app))).is_some();
        ensure!(
            contains(ROUTABLE_KIND, Some(app_index)) && !contains(UNROUTABLE_KIND, None),
            "wrong answer for {}: {}",
            format_app_name(app_index),
            response.escape_ascii()
        );
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataset::create_row;

    #[test]
    fn an_answer_without_the_app_or_with_an_unroutable_address_is_wrong() {
        let check_addresses = |rows: &[(usize, u16)]| {
            let body: String = rows.iter().map(|&(app, kind)| create_row(app, 0, kind).address.to_string()).collect();
            let response = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
            LookupWorkload::new(Interface::Http, Popularity::Single(7)).check_response(&7, response.as_bytes())
        };
        assert!(check_addresses(&[(7, ROUTABLE_KIND)]).unwrap());
        assert!(check_addresses(&[]).is_err());
        assert!(check_addresses(&[(8, ROUTABLE_KIND)]).is_err());
        assert!(check_addresses(&[(7, ROUTABLE_KIND), (7, UNROUTABLE_KIND)]).is_err());
    }
}
