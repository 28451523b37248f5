//! A TCP proxy that limits the rate of each connection's replies.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

pub async fn run_slow_link(listener: TcpListener, upstream: SocketAddr, bytes_per_second: usize) -> io::Result<()> {
    loop {
        let (connection, _) = listener.accept().await?;
        tokio::spawn(forward_connection(connection, upstream, bytes_per_second));
    }
}

async fn forward_connection(mut client: TcpStream, upstream: SocketAddr, bytes_per_second: usize) -> io::Result<()> {
    let mut server = TcpStream::connect(upstream).await?;
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let forward_replies = async {
        let mut buffer = vec![0; bytes_per_second / 10];
        while let byte_count @ 1.. = server_reader.read(&mut buffer).await? {
            tokio::time::sleep(Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64)).await;
            client_writer.write_all(&buffer[..byte_count]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = tokio::io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
        result = forward_replies => result,
    }
}
