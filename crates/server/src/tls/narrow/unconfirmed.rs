//! A narrow handshake that awaits the client's Finished. The keys for data are made only once that has been checked.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use records::{Direction, HEADER_BYTES, KeySchedule, MAX_BODY_BYTES, Records};
use rustls::{
    AlertDescription::{self, BadRecordMac, DecryptError, RecordOverflow, UnexpectedMessage},
    ContentType::{Alert, ApplicationData, ChangeCipherSpec, Handshake},
    Error,
};

use super::{
    CHANGE_CIPHER_SPEC,
    secret::{Finished, Keys, Material, Secret},
};

const FATAL: u8 = 2;

/// See the [module](self).
pub(crate) struct Unconfirmed {
    /// The client's keys for the handshake, and how many records they have opened. Each brings a byte or more.
    keys: Keys,
    records: u8,
    wanted: Finished,
    given: Finished,
    given_bytes: usize,
    has_changed_cipher: bool,
    traffic: Traffic,
}

/// The secrets for the client's data, and for the server's.
struct Traffic([Material; 2]);

/// What the client's records have led to.
pub(crate) enum Progress {
    Unconfirmed(Box<Unconfirmed>),
    Confirmed(Records),
}

/// Why a handshake has failed.
enum Fault {
    /// The client is told with this alert.
    Theirs(AlertDescription),
    /// It has sent this one.
    Told(AlertDescription),
}

impl Unconfirmed {
    pub(super) fn new(keys: Keys, wanted: Finished, traffic: [Material; 2]) -> Box<Self> {
        let traffic = Traffic(traffic);
        Box::new(Self {
            keys,
            records: 0,
            wanted,
            given: [0; _],
            given_bytes: 0,
            has_changed_cipher: false,
            traffic,
        })
    }

    /// Reads the whole records at the start of `input`, up to the end of Finished, and says how long they were. After an
    /// error, `wire` ends in the alert to send, if one is due.
    pub(crate) fn open(
        mut self: Box<Self>,
        input: &mut [u8],
        wire: &mut Vec<u8>,
    ) -> Result<(usize, Progress), Error> {
        match self.read(input) {
            Ok((used, false)) => Ok((used, Progress::Unconfirmed(self))),
            Ok((used, true)) => {
                let [receiving, sending] = self.traffic.0.each_ref().map(direction);
                Ok((used, Progress::Confirmed(Records::with_keys(sending, receiving, self))))
            }
            Err(Fault::Told(alert)) => Err(Error::AlertReceived(alert)),
            Err(Fault::Theirs(alert)) => {
                let start = wire.len();
                wire.extend([0; HEADER_BYTES]);
                wire.extend([FATAL, alert.into()]);
                Secret::from(&self.traffic.0[1]).keys().seal(Alert, wire, start);
                Err(Error::General(format!("a record was refused: {alert:?}")))
            }
        }
    }

    /// Returns how much it has read, and whether that ends in the right Finished.
    fn read(&mut self, input: &mut [u8]) -> Result<(usize, bool), Fault> {
        let mut used = 0;
        while self.given_bytes < self.given.len() {
            let Some(bytes) = self.read_record(&mut input[used..])? else { return Ok((used, false)) };
            used += bytes;
        }
        verify_slices_are_equal(&self.given, &self.wanted).map_err(|_| Fault::Theirs(DecryptError))?;
        Ok((used, true))
    }

    /// Reads one record and returns its length, unless part of it has yet to arrive.
    fn read_record(&mut self, input: &mut [u8]) -> Result<Option<usize>, Fault> {
        let Some((&mut header, rest)) = input.split_first_chunk_mut::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let (kind, body_bytes) = (header[0].into(), usize::from(u16::from_be_bytes([header[3], header[4]])));
        if !matches!(kind, ChangeCipherSpec | Alert | ApplicationData) {
            return Err(Fault::Theirs(UnexpectedMessage));
        } else if body_bytes > MAX_BODY_BYTES {
            return Err(Fault::Theirs(RecordOverflow));
        }
        let Some(body) = rest.get_mut(..body_bytes) else { return Ok(None) };
        match (kind, &*body, self.records) {
            (ApplicationData, ..) => self.read_encrypted(&header, body)?,
            (ChangeCipherSpec, body, 0)
                if *body == CHANGE_CIPHER_SPEC[HEADER_BYTES..] && !self.has_changed_cipher =>
            {
                self.has_changed_cipher = true;
            }
            // Some clients refuse a certificate in the clear.
            (Alert, &[_, alert], 0) => return Err(Fault::Told(alert.into())),
            _ => return Err(Fault::Theirs(UnexpectedMessage)),
        }
        Ok(Some(HEADER_BYTES + body_bytes))
    }

    fn read_encrypted(&mut self, header: &[u8], body: &mut [u8]) -> Result<(), Fault> {
        let (text, tag) = body.split_last_chunk_mut().ok_or(Fault::Theirs(BadRecordMac))?;
        self.keys
            .context(self.records, header)
            .open_in_place(text, tag)
            .map_err(|_| Fault::Theirs(BadRecordMac))?;
        self.records += 1;
        // The content's true type is the last byte before any padding.
        let end = text.iter().rposition(|&byte| byte != 0).ok_or(Fault::Theirs(UnexpectedMessage))?;
        let room = &mut self.given[self.given_bytes..];
        match (text[end].into(), &text[..end]) {
            (Handshake, part @ [_, ..]) if part.len() <= room.len() => room[..end].copy_from_slice(part),
            (Alert, &[_, alert]) => return Err(Fault::Told(alert.into())),
            _ => return Err(Fault::Theirs(UnexpectedMessage)),
        }
        self.given_bytes += end;
        Ok(())
    }
}

fn direction(secret: &Material) -> Direction {
    let keys = Secret::from(secret).keys();
    Direction::of(&keys.key, keys.iv)
}

impl Traffic {
    fn update(&mut self, side: usize) -> Direction {
        self.0[side] = Secret::from(&self.0[side]).updated();
        direction(&self.0[side])
    }
}

/// It stays in its box, since a move would leave its secrets behind unwiped.
impl KeySchedule for Unconfirmed {
    fn next_for_receiving(&mut self) -> Result<Direction, Error> {
        Ok(self.traffic.update(0))
    }

    fn next_for_sending(&mut self) -> Result<Direction, Error> {
        Ok(self.traffic.update(1))
    }
}
