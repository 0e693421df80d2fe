//! The frames that precede the messages of a connection.

use std::io;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::connection::KEEPALIVE_INTERVAL;
use crate::connector::{Stream, apply_handshake_timeout};
use crate::error::ConnectionError;
use crate::frame::{HEADER_BYTES, Header, ProcessId};

const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The size of a jumbo frame.
const MAX_PADDING_BYTES: usize = 9000;

pub(super) async fn write_header(
    stream: &mut Stream,
    header: Header,
) -> Result<(), ConnectionError> {
    let mut frame = Vec::new();
    header.encode_into(&mut frame);
    write_frames(stream, &frame).await
}

/// Writes the ID of this process. If `is_padded`, a full TCP segment precedes it, so that it does not arrive over
/// a path that drops large packets.
pub(super) async fn write_process(
    stream: &mut Stream,
    process: ProcessId,
    is_padded: bool,
) -> Result<(), ConnectionError> {
    let socket = stream.get_ref().0.get_real_socket();
    let segment_bytes = socket.map_or(Ok(1), |socket| SockRef::from(&socket).tcp_mss())?;
    let mut frames = Vec::new();
    while is_padded && frames.len() < MAX_PADDING_BYTES.min(segment_bytes as usize) {
        Header::AdmissionPending.encode_into(&mut frames);
    }
    Header::Process(process).encode_into(&mut frames);
    write_frames(stream, &frames).await
}

async fn write_frames(stream: &mut Stream, frames: &[u8]) -> Result<(), ConnectionError> {
    apply_handshake_timeout(async {
        stream.write_all(frames).await?;
        Ok(stream.flush().await?)
    })
    .await
}

/// Reads the ID of the remote process, and whether other frames precede it. An accepting end sends it only if it
/// admits the dialer.
pub(super) async fn read_process(
    stream: &mut Stream,
) -> Result<(ProcessId, bool), ConnectionError> {
    let (mut header, mut is_padded) = ([0; HEADER_BYTES], false);
    loop {
        apply_handshake_timeout(async { Ok(stream.read_exact(&mut header).await?) }).await?;
        match Header::from_bytes(&header)? {
            Header::Process(process) => return Ok((process, is_padded)),
            Header::Duplicate => return Err(ConnectionError::Duplicate),
            Header::AdmissionPending => is_padded = true,
            _ => return Err(ConnectionError::Violation("expected a process frame")),
        }
    }
}

/// Keeps the dialer from timing out, until a write fails.
pub(super) async fn send_pending_frames(stream: &mut Stream) -> ConnectionError {
    loop {
        tokio::time::sleep(KEEPALIVE_INTERVAL).await;
        if let Err(error) = write_header(stream, Header::AdmissionPending).await {
            return error;
        }
    }
}

/// Reads on until the dialer closes, because closing with unread data would reset the connection and
/// discard `header`.
pub(super) async fn send_last_frame(mut stream: Stream, header: Header) {
    let exchange = async {
        write_header(&mut stream, header).await?;
        match tokio::io::copy(&mut stream, &mut tokio::io::sink()).await {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
            _ => Ok::<_, ConnectionError>(()),
        }
    };
    if let Ok(Err(error)) = timeout(REFUSAL_TIMEOUT, exchange).await {
        tracing::debug!(?header, %error, "cannot send the last frame");
    }
}
