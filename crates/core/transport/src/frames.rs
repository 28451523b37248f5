//! Streams of messages inside one HTTP body. Each frame is a big-endian `u32` length followed by that many bytes.

use std::io;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use tokio_util::codec::{LengthDelimitedCodec, LengthDelimitedCodecError};
use tokio_util::io::StreamReader;

use crate::{Body, BoxError, NetError};

const PREFIX_BYTES: usize = size_of::<u32>();

pub type FrameStream = BoxStream<'static, Result<Bytes, NetError>>;

/// Encodes `frames` as a body without copying them. An `Err` item resets the stream, so the reader sees an error.
pub fn create_frame_body<E: Into<BoxError>>(frames: impl Stream<Item = Result<Bytes, E>> + Send + 'static) -> Body {
    let chunks = frames.map(|frame| {
        let payload = frame.map_err(NetError::from_transport)?;
        let length = u32::try_from(payload.len()).map_err(|_| NetError::TooLarge { max_bytes: u32::MAX as usize })?;
        let prefix = Bytes::copy_from_slice(&length.to_be_bytes());
        Ok::<_, NetError>(stream::iter([Ok(Frame::data(prefix)), Ok(Frame::data(payload))]))
    });
    StreamBody::new(chunks.try_flatten()).boxed_unsync()
}

/// Decodes a request or response body. A truncated frame, or one above `max_frame_bytes`, is an error.
pub fn read_frames<B>(body: B, max_frame_bytes: usize) -> FrameStream
where
    B: http_body::Body<Data = Bytes> + Send + 'static,
    B::Error: Into<BoxError>,
{
    let reader = StreamReader::new(TryStreamExt::map_err(body.into_data_stream(), io::Error::other));
    // The prefix stays in the buffer; otherwise the codec takes a body that ends right after one as complete.
    let frames = LengthDelimitedCodec::builder()
        .num_skip(0)
        .length_adjustment(PREFIX_BYTES as isize)
        .max_frame_length(max_frame_bytes)
        .new_read(reader);
    frames
        .map(move |frame| match frame {
            Ok(frame) => Ok(frame.freeze().slice(PREFIX_BYTES..)),
            Err(error) if error.get_ref().is_some_and(|inner| inner.is::<LengthDelimitedCodecError>()) => {
                Err(NetError::TooLarge { max_bytes: max_frame_bytes })
            }
            Err(error) => Err(NetError::from_transport(error)),
        })
        .boxed()
}
