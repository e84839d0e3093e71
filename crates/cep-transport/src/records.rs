//! Encrypts and decrypts the records of an established TLS 1.3 connection (RFC 8446, section 5).
//!
//! rustls does the handshake and derives every key. Its own record layer copies each byte four more
//! times. See `journal/data-plane-cost.md`.

use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets,
    InvalidMessage,
};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;
/// The records that one key encrypts. It is the confidentiality limit of rustls for AES-GCM.
const MAX_RECORD_COUNT: u64 = 1 << 24;

/// The `KeyUpdate` messages: without and with a request for the peer's update.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: &[u8] = &[24, 0, 0, 1, 1];
const CLOSE_NOTIFY_ALERT: &[u8] = &[1, 0];

/// The sequence number of the next record, and the key.
type Secrets = (u64, ConnectionTrafficSecrets);

/// The side-independent methods of a [`KernelConnection`].
trait KeySchedule: Send {
    fn update_send_key(&mut self) -> Result<Secrets, Error>;
    fn update_receive_key(&mut self) -> Result<Secrets, Error>;
}

impl<Data: Send> KeySchedule for KernelConnection<Data> {
    fn update_send_key(&mut self) -> Result<Secrets, Error> {
        self.update_tx_secret()
    }

    fn update_receive_key(&mut self) -> Result<Secrets, Error> {
        self.update_rx_secret()
    }
}

/// The key of one direction.
struct TrafficKey {
    key: LessSafeKey,
    iv: Iv,
    sequence_number: u64,
}

impl TrafficKey {
    fn new((sequence_number, secrets): Secrets) -> Result<Self, Error> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(Error::General("expected a key of AES-128-GCM".to_owned()));
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(|_| Error::EncryptError)?;
        Ok(Self {
            key: LessSafeKey::new(key),
            iv,
            sequence_number,
        })
    }

    fn take_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce.0)
    }

    fn append_record(
        &mut self,
        content_type: ContentType,
        plaintext: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let [high, low] = ((plaintext.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
        let header = [ContentType::ApplicationData.into(), 3, 3, high, low];
        let (nonce, aad) = (self.take_nonce(), Aad::from(header));
        output.extend_from_slice(&header);
        self.key
            .seal_out_of_place_append(nonce, aad, plaintext, &[content_type.into()], output)
            .map_err(|_| Error::EncryptError)
    }
}

/// What a received record has for the reader.
pub(crate) enum Content {
    /// The indexes of its application data within the record. There may be none.
    Data(Range<usize>),
    EndOfStream,
}

/// The keys of one connection. After an error, it must not be used again.
pub(crate) struct RecordCipher {
    send_key: TrafficKey,
    receive_key: TrafficKey,
    key_schedule: Box<dyn KeySchedule>,
    is_update_requested: bool,
}

impl RecordCipher {
    pub fn new<Data: Send + 'static>(
        secrets: ExtractedSecrets,
        key_schedule: KernelConnection<Data>,
    ) -> Result<Self, Error> {
        Ok(Self {
            send_key: TrafficKey::new(secrets.tx)?,
            receive_key: TrafficKey::new(secrets.rx)?,
            key_schedule: Box::new(key_schedule),
            is_update_requested: false,
        })
    }

    /// Appends the records of `plaintext` to `output`.
    pub fn encrypt_data(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> Result<(), Error> {
        for fragment in plaintext.chunks(MAX_PLAINTEXT_BYTES) {
            if std::mem::take(&mut self.is_update_requested)
                || self.send_key.sequence_number + 1 >= MAX_RECORD_COUNT
            {
                (self.send_key).append_record(ContentType::Handshake, KEY_UPDATE, output)?;
                self.send_key = TrafficKey::new(self.key_schedule.update_send_key()?)?;
            }
            (self.send_key).append_record(ContentType::ApplicationData, fragment, output)?;
        }
        Ok(())
    }

    pub fn encrypt_end_of_stream(&mut self, output: &mut Vec<u8>) -> Result<(), Error> {
        (self.send_key).append_record(ContentType::Alert, CLOSE_NOTIFY_ALERT, output)
    }

    /// Decrypts `record` in place. Its length is a result of [`get_record_length`].
    pub fn decrypt_record(&mut self, record: &mut [u8]) -> Result<Content, Error> {
        // The tag covers the header, so a record of another outer type fails too.
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.receive_key.take_nonce();
        let padded = (self.receive_key.key).open_in_place(nonce, Aad::from(&*header), body);
        let padded = padded.map_err(|_| Error::DecryptError)?;
        if padded.len() > MAX_PLAINTEXT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let length = padded.iter().rposition(|&byte| byte != 0);
        let length = length.ok_or(InvalidMessage::InvalidContentType)?;
        match (ContentType::from(padded[length]), &padded[..length]) {
            (ContentType::ApplicationData, _) => {
                Ok(Content::Data(HEADER_BYTES..HEADER_BYTES + length))
            }
            (ContentType::Alert, &[_, description]) => match description.into() {
                AlertDescription::CloseNotify => Ok(Content::EndOfStream),
                description => Err(Error::AlertReceived(description)),
            },
            (ContentType::Handshake, message @ (KEY_UPDATE | KEY_UPDATE_WITH_REQUEST)) => {
                self.is_update_requested |= message == KEY_UPDATE_WITH_REQUEST;
                self.receive_key = TrafficKey::new(self.key_schedule.update_receive_key()?)?;
                Ok(Content::Data(0..0))
            }
            // No server of a cluster sends session tickets.
            _ => Err(InvalidMessage::UnexpectedMessage("a record after the handshake").into()),
        }
    }

    #[cfg(test)]
    pub fn skip_to_last_records(sender: &mut Self, receiver: &mut Self) {
        sender.send_key.sequence_number = MAX_RECORD_COUNT - 3;
        receiver.receive_key.sequence_number = MAX_RECORD_COUNT - 3;
    }

    #[cfg(test)]
    pub fn count_sent_records(&self) -> u64 {
        self.send_key.sequence_number
    }
}

/// Returns the length of the first record of `bytes` with its header, or none if it is incomplete.
pub(crate) fn get_record_length(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let Some(&[content_type, _, _, high, low]) = bytes.first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    if let ContentType::Unknown(_) = content_type.into() {
        return Err(InvalidMessage::InvalidContentType.into());
    }
    let body_length = usize::from(u16::from_be_bytes([high, low]));
    if body_length > MAX_CIPHERTEXT_BYTES {
        return Err(Error::PeerSentOversizedRecord);
    }
    Ok(Some(HEADER_BYTES + body_length).filter(|&length| length <= bytes.len()))
}
