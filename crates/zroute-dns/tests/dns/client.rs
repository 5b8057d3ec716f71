//! A server with a client that decodes its responses with hickory.

use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::time::Duration;

use hickory_proto::op::{Edns, Message, MessageType, OpCode, Query, ResponseCode};
use hickory_proto::rr::rdata::SRV;
use hickory_proto::rr::{Name, RData, RecordType};
use zroute_dns::{DnsServer, DnsSockets};
use zroute_table::LastKnownReader;

use crate::table::{TEST_TIMEOUT, TestTable};

pub(crate) fn start_server(address: &str, reader: LastKnownReader) -> DnsServer {
    let sockets = DnsSockets::bind(address.parse().unwrap()).unwrap();
    DnsServer::start(sockets, reader, Duration::ZERO).unwrap()
}

pub(crate) struct Fixture {
    pub(crate) table: TestTable,
    pub(crate) server: DnsServer,
    pub(crate) socket: UdpSocket,
}

impl Fixture {
    pub(crate) fn start() -> Self {
        let table = TestTable::create();
        let reader = LastKnownReader::new(table.reader.clone());
        Self::serve_table(table, reader)
    }

    pub(crate) fn serve_table(table: TestTable, reader: LastKnownReader) -> Self {
        let server = start_server("127.0.0.1:0", reader);
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(server.get_address()).unwrap();
        socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        Self { table, server, socket }
    }

    /// Queries `prefix.zroute.internal` over UDP without EDNS.
    pub(crate) fn query(&self, prefix: &str, record_type: RecordType) -> Message {
        self.exchange_udp(&build_query(prefix, record_type))
    }

    pub(crate) fn exchange_udp(&self, request: &Message) -> Message {
        self.socket.send(&request.to_vec().unwrap()).unwrap();
        let (response, length) = self.receive_udp();
        assert_eq!(response.metadata.id, request.metadata.id);
        assert!(length <= usize::from(request.max_payload()), "the response has {length} bytes");
        response
    }

    pub(crate) fn receive_udp(&self) -> (Message, usize) {
        let mut buffer = vec![0; 65_535];
        let length = self.socket.recv(&mut buffer).unwrap();
        (Message::from_vec(&buffer[..length]).unwrap(), length)
    }

    pub(crate) fn connect_tcp(&self) -> TcpStream {
        let stream = TcpStream::connect(self.server.get_address()).unwrap();
        stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        stream
    }

    pub(crate) fn exchange_tcp(&self, request: &Message) -> Message {
        let mut stream = self.connect_tcp();
        stream.write_all(&encode_frame(request)).unwrap();
        read_frame(&mut stream)
    }
}

/// A `prefix` that ends with a dot is a complete name.
pub(crate) fn build_query(prefix: &str, record_type: RecordType) -> Message {
    let name = if prefix.ends_with('.') { prefix.to_owned() } else { format!("{prefix}.zroute.internal.") };
    let mut request = Message::new(0, MessageType::Query, OpCode::Query);
    request.add_query(Query::query(Name::from_ascii(name).unwrap(), record_type));
    request
}

pub(crate) fn add_edns(mut request: Message, payload_size: u16) -> Message {
    let mut edns = Edns::new();
    edns.set_max_payload(payload_size);
    request.set_edns(edns);
    request
}

pub(crate) fn encode_frame(request: &Message) -> Vec<u8> {
    let bytes = request.to_vec().unwrap();
    [&(bytes.len() as u16).to_be_bytes(), &bytes[..]].concat()
}

pub(crate) fn read_frame(stream: &mut TcpStream) -> Message {
    let mut length = [0; 2];
    stream.read_exact(&mut length).unwrap();
    let mut bytes = vec![0; u16::from_be_bytes(length).into()];
    stream.read_exact(&mut bytes).unwrap();
    Message::from_vec(&bytes).unwrap()
}

/// Returns the data of the answers as text, in order.
pub(crate) fn list_answers(response: &Message) -> Vec<String> {
    response.answers.iter().map(|record| record.data.to_string()).collect()
}

pub(crate) fn list_sorted_answers(response: &Message) -> Vec<String> {
    let mut answers = list_answers(response);
    answers.sort();
    answers
}

pub(crate) fn list_services(response: &Message) -> Vec<SRV> {
    let convert = |data: &RData| match data {
        RData::SRV(service) => service.clone(),
        other => panic!("expected SRV, found {other:?}"),
    };
    response.answers.iter().map(|record| convert(&record.data)).collect()
}

/// Asserts a negative answer as RFC 2308 describes it, which nobody may cache.
#[track_caller]
pub(crate) fn assert_negative(response: &Message, expected_code: ResponseCode) {
    assert_eq!(response.metadata.response_code, expected_code, "{response}");
    assert!(response.metadata.authoritative && response.answers.is_empty(), "{response}");
    let [record] = &response.authorities[..] else { panic!("expected one authority record: {response}") };
    assert_eq!((record.name.to_lowercase().to_ascii().as_str(), record.ttl), ("zroute.internal.", 0));
    assert!(matches!(&record.data, RData::SOA(soa) if soa.minimum == 0), "{response}");
}
