//! The frames of requests and responses: their postcard encodings, with blobs shared and not copied.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::request::{Request, RequestBody, Response, ResponseBody};

thread_local! {
    /// The frame that [`decode_frame`] is decoding, because serde passes no state to a field.
    static CURRENT_FRAME: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

impl Request {
    /// Returns the pieces of the frame.
    pub fn to_frame(&self) -> Vec<Bytes> {
        match &self.body {
            RequestBody::StoreContent(blobs) => encode_pieces(self, blobs),
            RequestBody::Transfer(range) => encode_pieces(self, std::slice::from_ref(&range.data)),
            _ => encode_pieces(self, &[]),
        }
    }

    /// Decodes the concatenated pieces of [`Self::to_frame`].
    pub fn from_frame(frame: Bytes) -> postcard::Result<Self> {
        decode_frame(frame)
    }
}

impl Response {
    /// Returns the pieces of the frame.
    pub fn to_frame(&self) -> Vec<Bytes> {
        match &self.body {
            ResponseBody::Content(_, blob) => encode_pieces(self, std::slice::from_ref(blob)),
            _ => encode_pieces(self, &[]),
        }
    }

    /// Decodes the concatenated pieces of [`Self::to_frame`].
    pub fn from_frame(frame: Bytes) -> postcard::Result<Self> {
        decode_frame(frame)
    }
}

/// Refuses trailing bytes, which a blob would keep in memory without counting toward any limit.
fn decode_frame<T: DeserializeOwned>(frame: Bytes) -> postcard::Result<T> {
    CURRENT_FRAME.set(Some(frame.clone()));
    let outcome = postcard::take_from_bytes(&frame);
    CURRENT_FRAME.set(None);
    match outcome? {
        (value, []) => Ok(value),
        _ => Err(postcard::Error::DeserializeBadEncoding),
    }
}

/// Returns `data` as a slice of the current frame, or as a copy outside [`decode_frame`].
fn share_blob(data: &[u8]) -> Bytes {
    CURRENT_FRAME.with_borrow(|frame| match frame {
        Some(frame) => frame.slice_ref(data),
        None => Bytes::copy_from_slice(data),
    })
}

pub(crate) fn deserialize_blob<'de, D: Deserializer<'de>>(input: D) -> Result<Bytes, D::Error> {
    Deserialize::deserialize(input).map(share_blob)
}

pub(crate) fn deserialize_blobs<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Vec<Bytes>, D::Error> {
    Ok(Vec::deserialize(input)?
        .into_iter()
        .map(share_blob)
        .collect())
}

/// Returns pieces whose concatenation is the encoding of `value`. Those of `blobs` that `value`
/// contains are pieces of their own, and are not copied.
fn encode_pieces(value: &impl Serialize, blobs: &[Bytes]) -> Vec<Bytes> {
    let writer = PieceWriter {
        blobs,
        pieces: Vec::new(),
        last_piece: Vec::new(),
    };
    postcard::serialize_with_flavor(value, writer)
        .expect("protocol types have sequences of known length")
}

struct PieceWriter<'a> {
    blobs: &'a [Bytes],
    pieces: Vec<Bytes>,
    last_piece: Vec<u8>,
}

impl postcard::ser_flavors::Flavor for PieceWriter<'_> {
    type Output = Vec<Bytes>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.last_piece.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, data: &[u8]) -> postcard::Result<()> {
        match self.blobs.iter().find(|blob| std::ptr::eq(&blob[..], data)) {
            Some(blob) => {
                let previous_piece = std::mem::take(&mut self.last_piece).into();
                self.pieces.extend([previous_piece, blob.clone()]);
            }
            None => self.last_piece.extend_from_slice(data),
        }
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Vec<Bytes>> {
        self.pieces.push(self.last_piece.into());
        Ok(self.pieces)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_types::ids::encode_value;

    #[test]
    fn frame_equals_the_encoding_and_shares_its_blobs() {
        let blobs = [vec![1; 300], Vec::new(), vec![2]].map(Bytes::from);
        let request = Request {
            id: 7,
            body: RequestBody::StoreContent(blobs.to_vec()),
        };
        let pieces = request.to_frame();
        assert_eq!(pieces[1].as_ptr(), blobs[0].as_ptr());
        let frame = Bytes::from(pieces.concat());
        assert_eq!(frame, encode_value(&request));
        assert!(Request::from_frame([&frame[..], &[0]].concat().into()).is_err());

        let shared = Request::from_frame(frame.clone());
        for (decoded, is_shared) in [(shared, true), (postcard::from_bytes(&frame), false)] {
            let RequestBody::StoreContent(decoded_blobs) = decoded.unwrap().body else {
                panic!("expected StoreContent");
            };
            assert_eq!(decoded_blobs, blobs);
            let pointer = decoded_blobs[0].as_ptr();
            assert_eq!(frame.as_ptr_range().contains(&pointer), is_shared);
        }
    }
}
