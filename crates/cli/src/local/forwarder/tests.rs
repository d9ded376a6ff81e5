use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
};

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(20);

/// Starts a forwarder in front of `node`, and connects through it.
fn connect(node: SocketAddr, loss_percent: f64) -> TcpStream {
    let routes = [("127.0.0.1:0".parse().unwrap(), node)];
    let mut forwarder = Forwarder::bind(ROUND_TRIP, &routes).unwrap();
    let public = forwarder.routes[0].listener.local_addr().unwrap();
    forwarder.losses.by_callee.insert(public, loss_percent);
    thread::spawn(move || {
        let mut events = Events::with_capacity(16);
        while forwarder.turn(&mut events).is_ok() {}
    });
    TcpStream::connect(public).unwrap()
}

/// Sends back the first `count` bytes that it gets, and closes.
fn echo(count: u64) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        let (socket, _) = listener.accept().unwrap();
        io::copy(&mut (&socket).take(count), &mut &socket)
    });
    address
}

#[test]
fn an_answer_takes_a_round_trip_and_the_first_takes_two() {
    let began = Instant::now();
    let mut socket = connect(echo(3), 0.0);
    for round_trips in 2..5 {
        socket.write_all(b"?").unwrap();
        socket.read_exact(&mut [0]).unwrap();
        assert!(began.elapsed() >= round_trips * (ROUND_TRIP - Duration::from_millis(1)));
    }
}

#[test]
fn a_long_stream_arrives_whole_and_then_ends_despite_loss() {
    let sent: Vec<u8> = (0..20_000_000u32).map(|n| (n % 251) as u8).collect();
    let socket = connect(echo(sent.len() as u64), 1.0);
    let mut received = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| (&socket).write_all(&sent).unwrap());
        (&socket).read_to_end(&mut received).unwrap();
    });
    assert!(received == sent);
}

#[test]
fn nothing_passes_when_every_packet_is_lost() {
    let mut socket = connect(echo(1), 100.0);
    socket.set_read_timeout(Some(10 * ROUND_TRIP)).unwrap();
    _ = socket.write_all(b"?");
    assert_eq!(socket.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn a_call_to_a_dead_node_is_closed() {
    let mut socket = connect("127.0.0.1:1".parse().unwrap(), 0.0);
    assert_eq!(socket.read(&mut [0]).unwrap_or(0), 0);
}
