//! One connection: its life cycle and its receiving side.

use std::net::IpAddr;
use std::time::Instant;

use quinn_proto::{Event, StreamEvent};
use zroute_network::{ConnectionId, MAX_DATAGRAM_BYTES, Route};

use crate::event::{CloseReason, TransportEvent};
use crate::key_proof::{create_key_proofs, verify_key_proofs};
use crate::keys::ClusterKeys;
use crate::noise;
use crate::receiver::StreamReceiver;
use crate::sender::Sender;
use crate::server_name::ServerName;
use crate::streams::{STREAM_COUNT, StreamKind};
use crate::tls::Credentials;

pub(crate) enum Phase {
    Handshake {
        deadline: Instant,
    },
    Established(Box<Streams>),
    /// The driver hears nothing further. QUIC keeps answering the peer for three probe timeouts.
    Closed,
}

pub(crate) struct Streams {
    pub(crate) sender: Sender,
    receivers: [StreamReceiver; STREAM_COUNT],
    /// The peer's latest proofs. They are verified when a key is removed, since this node may load their key later.
    key_proofs: Vec<u8>,
}

pub(crate) struct Connection {
    pub(crate) id: ConnectionId,
    pub(crate) route: Route,
    pub(crate) phase: Phase,
    pub(crate) noise: noise::Session,
    pub(crate) quic: Box<quinn_proto::Connection>,
}

impl Connection {
    /// All packets have the source `local_ip`. With `None`, the kernel selects it.
    pub(crate) fn new(
        id: ConnectionId,
        quic: quinn_proto::Connection,
        local_ip: Option<IpAddr>,
        deadline: Instant,
    ) -> Self {
        let route = Route { address: quic.remote_address(), local_ip };
        Self { id, route, phase: Phase::Handshake { deadline }, noise: noise::Session::default(), quic: Box::new(quic) }
    }

    pub(crate) fn get_sender(&self) -> Option<&Sender> {
        if let Phase::Established(streams) = &self.phase { Some(&streams.sender) } else { None }
    }

    pub(crate) fn get_sender_mut(&mut self) -> Option<&mut Sender> {
        if let Phase::Established(streams) = &mut self.phase { Some(&mut streams.sender) } else { None }
    }

    pub(crate) fn get_partial_bytes(&self) -> usize {
        let Phase::Established(streams) = &self.phase else { return 0 };
        streams.receivers.iter().map(StreamReceiver::get_partial_bytes).sum()
    }

    pub(crate) fn get_deadline(&mut self) -> Option<Instant> {
        let handshake_deadline = if let Phase::Handshake { deadline } = self.phase { Some(deadline) } else { None };
        self.quic.poll_timeout().into_iter().chain(handshake_deadline).min()
    }

    /// Reports what QUIC has received. Returns whether more input is ready, or why the connection must be closed.
    pub(crate) fn deliver_events(
        &mut self,
        now: Instant,
        credentials: &Credentials,
        keys: &ClusterKeys,
        server_name: &ServerName,
        handler: &mut impl FnMut(TransportEvent<'_>),
    ) -> Result<bool, CloseReason> {
        let mut loss_reason = None;
        while let Some(event) = self.quic.poll() {
            match (event, &mut self.phase) {
                (Event::ConnectionLost { reason }, _) => loss_reason = Some(CloseReason::from_error(&reason)),
                (Event::Connected, Phase::Handshake { .. }) if !self.quic.is_closed() => {
                    if self.quic.side().is_server() {
                        server_name.check_dialer(self.quic.crypto_session())?;
                    }
                    self.establish(now, credentials, keys)?;
                    handler(TransportEvent::Connected(self.id));
                }
                (Event::Stream(event), Phase::Established(streams)) => match event {
                    StreamEvent::Opened { .. } => {
                        streams.receivers.iter_mut().for_each(|receiver| receiver.is_readable = true)
                    }
                    StreamEvent::Readable { id } => {
                        streams.receivers[id.index() as usize % STREAM_COUNT].is_readable = true
                    }
                    StreamEvent::Writable { .. } => streams.sender.unblock_streams(),
                    StreamEvent::Stopped { .. } => return Err(CloseReason::ProtocolError),
                    StreamEvent::Finished { .. } | StreamEvent::Available { .. } => {}
                },
                _ => {}
            }
        }
        let has_more = match self.phase {
            Phase::Handshake { deadline } if now >= deadline => return Err(loss_reason.unwrap_or(CloseReason::Timeout)),
            Phase::Established(_) => self.deliver_data(handler).map_err(|reason| loss_reason.unwrap_or(reason))?,
            _ => false,
        };
        loss_reason.map_or(Ok(has_more), Err)
    }

    fn establish(&mut self, now: Instant, credentials: &Credentials, keys: &ClusterKeys) -> Result<(), CloseReason> {
        // The keys may have changed since the handshake started.
        if !credentials.is_trusted(self.quic.crypto_session()) {
            return Err(CloseReason::KeyRemoved);
        }
        let mut sender = Sender::open(now, &mut self.quic)?;
        if let Some(message) = self.noise.start(&self.quic, self.id.0 as u32)? {
            sender.push(StreamKind::NoiseHandshake, message)?;
        }
        sender.push(StreamKind::KeyProof, create_key_proofs(&self.quic, keys)?)?;
        let streams = Streams { sender, receivers: Default::default(), key_proofs: Vec::new() };
        self.phase = Phase::Established(Box::new(streams));
        Ok(())
    }

    /// Proves `keys` to the peer, or fails if the peer has proved none of them.
    pub(crate) fn apply_keys(&mut self, credentials: &Credentials, keys: &ClusterKeys) -> Result<(), CloseReason> {
        let Phase::Established(streams) = &mut self.phase else { return Ok(()) };
        if !credentials.is_trusted(self.quic.crypto_session())
            && !verify_key_proofs(&self.quic, keys, &streams.key_proofs)
        {
            return Err(CloseReason::KeyRemoved);
        }
        streams.sender.push(StreamKind::KeyProof, create_key_proofs(&self.quic, keys)?)
    }

    fn deliver_data(&mut self, handler: &mut impl FnMut(TransportEvent<'_>)) -> Result<bool, CloseReason> {
        let Phase::Established(streams) = &mut self.phase else { return Ok(false) };
        let Streams { sender, receivers, key_proofs } = &mut **streams;
        while let Some(datagram) = self.quic.datagrams().recv() {
            if datagram.len() > MAX_DATAGRAM_BYTES {
                return Err(CloseReason::TooLarge);
            }
            handler(TransportEvent::Datagram(self.id, &datagram));
        }
        for (receiver, kind) in receivers.iter_mut().zip(StreamKind::ALL).filter(|pair| pair.0.is_readable) {
            receiver.read(&mut self.quic, kind, |message| {
                match kind {
                    StreamKind::Channel(channel) => handler(TransportEvent::Message(self.id, channel, message)),
                    StreamKind::KeyProof => *key_proofs = message.to_vec(),
                    StreamKind::NoiseHandshake => {
                        let reply = self.noise.handle_handshake(&message).map_err(|_| CloseReason::ProtocolError)?;
                        return reply.map_or(Ok(()), |reply| sender.push(kind, reply));
                    }
                }
                Ok(())
            })?;
        }
        Ok(receivers.iter().any(|receiver| receiver.is_readable))
    }
}
