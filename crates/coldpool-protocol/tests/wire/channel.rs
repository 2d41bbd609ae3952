//! Framing over real sockets.

use std::os::fd::OwnedFd;

use coldpool_linux::memfd::create_memfd;
use coldpool_linux::socket::{PacketListener, PacketSocket};
use coldpool_protocol::{Channel, MAX_MESSAGE_SIZE, ProtocolError, Received, ServiceMessage};

fn connect_channels() -> (Channel, Channel) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("socket");
    let listener = PacketListener::bind(&path).unwrap();
    (Channel::new(PacketSocket::connect(&path).unwrap()), Channel::new(listener.accept().unwrap()))
}

fn receive_message(channel: &Channel) -> Result<Option<Received<ServiceMessage>>, ProtocolError> {
    channel.receive(&mut vec![0; MAX_MESSAGE_SIZE])
}

#[test]
fn queue_keeps_order_and_descriptors_while_the_socket_is_full() {
    const MESSAGE_COUNT: usize = 2000;
    let (mut sender, receiver) = connect_channels();
    let get_descriptor_count = |index| usize::from(index % 100 == 99);
    for bytes in 0..MESSAGE_COUNT {
        let descriptors =
            (0..get_descriptor_count(bytes)).map(|_| OwnedFd::from(create_memfd("test").unwrap()));
        sender.enqueue(&ServiceMessage::Grant { bytes }, descriptors.collect());
    }
    sender.flush().unwrap();
    assert_ne!(sender.get_queue_length(), 0, "the socket took every message");
    for bytes in 0..MESSAGE_COUNT {
        let received = receive_message(&receiver).unwrap().unwrap();
        assert_eq!(received.message, ServiceMessage::Grant { bytes });
        assert_eq!(received.descriptors.len(), get_descriptor_count(bytes));
        sender.flush().unwrap();
    }
    assert!(receive_message(&receiver).unwrap().is_none());
}

#[test]
fn oversized_packet_is_refused_with_its_size() {
    let (sender, receiver) = connect_channels();
    sender.get_socket().send_packet(&vec![1; MAX_MESSAGE_SIZE + 1], &[]).unwrap();
    assert!(
        matches!(receive_message(&receiver), Err(ProtocolError::Oversized(size)) if size == MAX_MESSAGE_SIZE + 1)
    );
}

#[test]
fn last_message_arrives_although_its_sender_closed_with_unread_input() {
    let (mut sender, mut receiver) = connect_channels();
    for channel in [&mut sender, &mut receiver] {
        channel.enqueue(&ServiceMessage::Admitted, Vec::new());
        channel.flush().unwrap();
    }
    drop(sender);
    assert_eq!(receive_message(&receiver).unwrap().unwrap().message, ServiceMessage::Admitted);
    assert!(matches!(receive_message(&receiver), Err(ProtocolError::Closed)));
}
