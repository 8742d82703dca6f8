// What travels between boxes, between a host and its nodes, and on the binary client protocol.
#include "client/credits.hpp"
#include "cluster/coordinator/changes.hpp"
#include "cluster/frames.hpp"
#include "control/control_frames.hpp"
#include "control/errand_frames.hpp"
#include "io/etcd/seat_frames.hpp"
#include "io/etcd/tunnel.hpp"
#include "io/net/hello.hpp"
#include "io/net/packet.hpp"
#include "io/net/records.hpp"
#include "protocol/client_frames.hpp"
#include "protocol/compact/cuts.hpp"
#include "protocol/compact/event_packer.hpp"
#include "protocol/compact/reader.hpp"
#include "protocol/cut_items.hpp"
#include "protocol/gateway_frames.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/node_frames.hpp"
#include "protocol/requests.hpp"
#include "replication/channels/bundles.hpp"
#include "replication/channels/packet_packer.hpp"
#include "replication/frames.hpp"
#include "runtime/execute/transcriber.hpp"
#include "runtime/state/letters.hpp"
#include "targets.hpp"

namespace tandem::fuzz {
namespace {

namespace mp11 = boost::mp11;

using Families =
    mp11::mp_list<peer::Any, agent_frame::Any, change::Any, errand::Any, etcd::frame::Any, event::Any, request::Any,
                  answer::Any, runtime::letter::Any, output::Any, to_node::Any, from_node::Any, from_gateway::Any,
                  to_gateway::Any, from_client::Any, to_client::Any, std::variant<net::Hello, net::Reply>,
                  control_frame::Any, etcd::tunnel_frame::Any, item::Any, input_note::Any, runtime::line::Any>;
constexpr std::size_t family_count = mp11::mp_size<Families>::value;

// Whatever is read can be written, and then reads as the same.
template <class Family>
bool read_frames(ByteView input) {
    const auto rewrite = [](ByteView frames, Buffer& out) {
        return wire::for_each_frame<Family>(frames, [&](const auto& frame) { wire::put_frame<Family>(out, frame); });
    };
    Buffer once;
    Buffer twice;
    const ByteView unread = rewrite(input, once);
    TANDEM_CHECK(input.ends_with(unread));
    TANDEM_CHECK(rewrite(once.view(), twice).empty() && once.view() == twice.view());
    return unread.empty();
}

// The first byte chooses the family.
bool frames(ByteView input) {
    if (input.empty()) return false;
    return mp11::mp_with_index<family_count>(static_cast<std::uint8_t>(input[0]) % family_count, [&](auto place) {
        return read_frames<mp11::mp_at_c<Families, place>>(input.substr(1));
    });
}

Seeds one_frame_of_each_kind() {
    Seeds seeds;
    mp11::mp_for_each<mp11::mp_iota_c<family_count>>([&](auto place) {
        using Family = mp11::mp_at_c<Families, place>;
        mp11::mp_for_each<Family>(
            [&](const auto& frame) { seeds.push_back(static_cast<char>(place) + frames_of<Family>(frame)); });
    });
    return seeds;
}

std::vector<std::string> read_packets(ByteView stream, std::size_t piece) {
    net::PacketReader reader;
    std::vector<std::string> packets;
    for (std::size_t at = 0; at < stream.size(); at += piece) {
        reader.input().append(stream.substr(at, piece));
        while (const auto packet = reader.next()) packets.emplace_back(*packet);
    }
    return packets;
}

std::string packet_of(ByteView bytes) {
    Buffer packet;
    net::put_packet_header(packet, bytes);
    return std::string(packet.view()).append(bytes);
}

// How the stream is cut up on its way makes no difference.
bool packets(ByteView input) {
    const std::string stream = packet_of(input).append(input);
    const std::vector<std::string> whole = read_packets(stream, stream.size());
    TANDEM_CHECK(whole.at(0) == input && whole == read_packets(stream, 1 + input.size() % 7));
    return whole.size() > 1;
}

bool client_batches(ByteView input) {
    const NextBatch found = next_batch(input, max_client_batch_bytes);
    TANDEM_CHECK(found.state != NextBatch::State::whole || found.bytes_taken() <= input.size());
    Buffer batch;
    put_batch(batch, input);
    TANDEM_CHECK(next_batch(batch.view(), input.size()).frames == input);
    return read_frames<from_client::Any>(input);
}

// What has proved authentic, and why the reader has stopped.
std::pair<std::string, std::string> open_records(ByteView stream, std::size_t piece) {
    net::RecordReader reader(net::TrafficSecret{});
    Buffer plain;
    for (std::size_t at = 0; at < stream.size() && reader.read(stream.substr(at, piece), plain);) at += piece;
    return {std::string(plain.view()), reader.failure()};
}

// The input is the texts of TLS records, each with its type and padding. It is also the rubbish after those records,
// and the data that a writer is given. How a stream is cut up makes no difference, and rubbish adds nothing to it.
bool tls_records(ByteView input) {
    constexpr ByteView key_update{"\x18\0\0\x01", 4};
    net::TrafficKey key(net::TrafficSecret{}, net::TrafficKey::Use::seal);
    std::string stream;
    for (wire::Reader texts(input); !texts.done();) {
        const auto text = texts.get<ByteView>();
        std::string sealed = std::string(text) + std::string(net::TrafficKey::tag_bytes, '\0');
        const std::string header{0x17, 3, 3, static_cast<char>(sealed.size() >> 8U), static_cast<char>(sealed.size())};
        key.seal(header, {sealed.data(), text.size()});
        stream += header + sealed;
        if (text.starts_with(key_update)) key.update();
    }
    const std::size_t piece = 1 + input.size() % 23;
    const auto whole = open_records(stream, stream.size());
    TANDEM_CHECK(open_records(stream, piece) == whole);
    TANDEM_CHECK(open_records(stream.append(input), piece).first == whole.first);

    Buffer written;
    net::RecordWriter(net::TrafficSecret{}).write("head", input, written);
    TANDEM_CHECK(open_records(written.view(), piece).first == "head" + std::string(input));
    return whole.second.empty();
}

Seeds tls_record_seeds() {
    using namespace std::string_literals;
    return {wire::encode("one\x17"s) + wire::encode("\x18\0\0\x01\x01\x16"s) + wire::encode("two\x17\0\0"s)};
}

// The input is a gateway's frames, and the client has a new input after each. Whatever credit they grant, each input
// is sent once or is still in a line.
bool credits(ByteView input) {
    client::Credits<std::size_t> granted;
    std::vector<int> ends;
    const auto end = [&](std::size_t waiter) { ++ends.at(waiter); };
    const auto send = [&](std::size_t waiter) {
        auto* const limit = granted.limit_on("w/" + std::to_string(waiter));
        limit == nullptr || limit->spend() ? end(waiter) : limit->line.push_back(waiter);
    };
    const auto on_credit = [&](const to_client::Credit& credit) {
        granted.grant(credit, send);
        ends.push_back(0);
        send(ends.size() - 1);
    };
    const ByteView unread =
        wire::for_each_frame<to_client::Any>(input, wire::Overloaded{on_credit, [](const auto&) {}});
    granted.clear(end);
    TANDEM_CHECK(std::ranges::count(ends, 1) == std::ssize(ends));
    return unread.empty();
}

Seeds credit_seeds() {
    using to_client::Credit;
    constexpr std::uint64_t half = 1ULL << 31U;
    const Credit none{0, half, 0};
    return {frames_of<to_client::Any>(none, none, none, Credit{half, 2 * half, 1}, none, none, Credit{0, half, 2},
                                      Credit{0, half})};
}

// The input is in the compact form. It is also taken for events and for a packet, which must read back as they were.
bool compact_form(ByteView input) {
    Buffer packed;
    Buffer scratch;
    const auto survives_packing = [&](ByteView plain) {
        compact::Writer& writer = compact::Writer::of_this_thread();
        writer.begin(plain);
        compact::cut_events(writer, plain);
        packed.clear();
        writer.finish(packed);
        return compact::read(packed.view(), scratch) == plain && PacketPacker(1).pack(plain).size() <= plain.size();
    };
    Buffer read;
    const std::optional<ByteView> plain = compact::read(input, read);
    TANDEM_CHECK(compact::read(input, scratch, compact::Instructions::plain) == plain);
    TANDEM_CHECK(survives_packing(plain.value_or(input.substr(0, compact::Writer::most_bytes))));
    return plain.has_value();
}

Seeds compact_form_seeds() {
    std::string events;
    for (std::uint64_t id = 100; id < 140; ++id) {
        const std::string name = "meter/" + std::to_string(id * id);
        const std::string letter = frames_of<runtime::letter::Any>(runtime::letter::Message{name, "feeder/7", name});
        events +=
            frames_of<event::Any>(event::Request{{}, id, frames_of<request::Any>(request::Input{name, {}, id, name})},
                                  event::Message{3, id, letter}, event::Note{std::string(id % 3 * 40, 'n')});
    }
    Buffer scratch;
    return {std::string(compact::EventPacker(1).pack(events, scratch).substr(1))};
}

// A bundle that opens has the same inputs however it is divided.
bool bundles(ByteView input) {
    std::size_t answers = 0;
    peer::Answers{.steps = input}.for_each([&](const peer::Answer& /*answer*/) { ++answers; });
    TANDEM_CHECK(answers <= input.size() + 1);

    std::optional<Bundle> bundle = Bundle::open({}, {.events = input});
    if (!bundle) return false;
    std::vector<std::uint64_t> ids;
    bundle->for_each(0, [&](const peer::Request& each) { ids.push_back(each.id); });
    TANDEM_CHECK(ids.size() == bundle->count);
    for (std::uint32_t most = 1; bundle->count != 0; ++most) {
        const Bundle front = bundle->take_front(most);
        TANDEM_CHECK(front.last_id == ids[ids.size() - bundle->count - 1]);
        TANDEM_CHECK(Bundle::open({}, {.events = front.events}).value().count == front.count);
    }
    return bundle->events.empty();
}

Seeds bundle_seeds() {
    return {frames_of<event::Any>(event::Request{{}, 1, "one"}, event::Request{{}, 1000, ""},
                                  event::Request{{}, 1U << 30U, "three"}, event::Request{{}, 4, "four"})};
}

}  // namespace

std::vector<Target> frame_targets() {
    return {{"frames", frames, one_frame_of_each_kind},
            {"compact_form", compact_form, compact_form_seeds},
            {"bundles", bundles, bundle_seeds},
            {"packets", packets, [] { return Seeds{packet_of("one") + packet_of("") + packet_of("three")}; }},
            {"tls_records", tls_records, tls_record_seeds},
            {"credits", credits, credit_seeds},
            {"client_batches", client_batches, [] {
                 return Seeds{frames_of<from_client::Any>(from_client::Hello{}, from_client::Describe{"types"},
                                                          from_client::Input{}, from_client::Subscribe{})};
             }}};
}

}  // namespace tandem::fuzz
