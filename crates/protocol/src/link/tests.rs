use super::*;
use crate::{BlobId, Mode, Profile};

const NOW: Duration = Duration::ZERO;

fn links(address: &str, incarnation: u64) -> Links {
    let (name, machine, contact) = Default::default();
    let profile = Profile { name, machine, address: address.into(), contact, threads: 1, memory: 1 << 30, disk: 0 };
    Links::new(&Config::new(profile, Mode::Cluster { replicas: 3 }, incarnation))
}

fn blob(seed: u8, length: usize) -> (BlobId, Message) {
    let content: Bytes = (0..length).map(|at| (at % 251) as u8 ^ seed).collect();
    let id = BlobId::of(&content);
    (id, Message::KeepBlob(id, content))
}

fn packets(links: &mut Links) -> Vec<Bytes> {
    let mut outputs = VecDeque::new();
    links.flush(NOW, Duration::ZERO, &mut outputs);
    let packet = |output| if let Output::Send { packet, .. } = output { packet } else { unreachable!() };
    outputs.into_iter().map(packet).collect()
}

/// Gives the names that the delivered blobs really have.
fn deliver(to: &mut Links, packets: impl IntoIterator<Item = Bytes>) -> Vec<BlobId> {
    let messages = packets.into_iter().flat_map(|packet| to.receive(NOW, Packet::decode(packet).unwrap()));
    let name =
        |message| if let Message::KeepBlob(_, content) = message { BlobId::of(&content) } else { unreachable!() };
    messages.map(name).collect()
}

#[test]
fn a_long_message_arrives_whole_a_window_at_a_time_whatever_the_order() {
    let (mut a, mut b, (id, message)) = (links("a", 1), links("b", 2), blob(0, 3 * WINDOW_BYTES + 1));
    a.send(NOW, &"b".into(), message);
    let mut arrived = Vec::new();
    for _ in 0..4 {
        let flight = packets(&mut a);
        assert!(arrived.is_empty() && packets(&mut a).is_empty());
        assert!(flight.iter().map(Bytes::len).sum::<usize>() < WINDOW_BYTES + 2 * FRAGMENT_BYTES);
        arrived = deliver(&mut b, flight.into_iter().rev());
        deliver(&mut a, packets(&mut b));
    }
    assert_eq!(arrived, [id]);
}

#[test]
fn a_message_is_sent_again_only_once_it_is_known_to_be_lost() {
    let (mut a, mut b, (id, message)) = (links("a", 1), links("b", 2), blob(0, 4 * SMALL_BYTES));
    assert!(a.send(NOW, &"b".into(), message.clone()) > 0);
    let _lost = packets(&mut a);
    assert_eq!(a.send(NOW, &"b".into(), message.clone()), 0);

    a.tick(Duration::from_secs(1), |_| None);
    assert_eq!(deliver(&mut b, packets(&mut a)), []);
    b.tick(Duration::from_secs(1), |_| None);
    deliver(&mut a, packets(&mut b));
    a.send(NOW, &"b".into(), message);
    assert_eq!(deliver(&mut b, packets(&mut a)), [id]);
}

#[test]
fn a_peer_that_does_not_answer_can_fill_only_half_of_the_queue() {
    let mut a = links("a", 1);
    let queued: usize = (0..64).map(|seed| a.send(NOW, &"stuck".into(), blob(seed, 1 << 20).1)).sum();
    assert!(queued > 0 && queued <= a.queue_bytes_max / 2 + (1 << 20));
    assert!((0..2).all(|seed| a.send(NOW, &"b".into(), blob(seed, 1 << 20).1) > 0));
}

#[test]
fn any_damage_to_a_packet_is_an_error() {
    let mut a = links("a", 1);
    a.send(NOW, &"b".into(), blob(0, 50).1);
    let packet = packets(&mut a).remove(0);
    for at in 0..packet.len() {
        let mut flipped = packet.to_vec();
        flipped[at] ^= 1 << (at % 8);
        assert!(Packet::decode(flipped.into()).is_err() && Packet::decode(packet.slice(..at)).is_err());
    }
}
