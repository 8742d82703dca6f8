#include "replication/channels/packet_packer.hpp"

#include "base/protocol_11.hpp"
#include "protocol/compact/cuts.hpp"
#include "protocol/compact/lz4.hpp"
#include "protocol/compact/reader.hpp"
#include "replication/frames.hpp"

namespace tandem {
namespace {

constexpr std::size_t longest_packed_frame = compact::Writer::most_bytes / 2;

// Padding is there to make its packet large.
template <class Frame>
constexpr bool passes_unpacked =
    boost::mp11::mp_contains<std::variant<peer::Append, peer::PackedAppend, peer::Promise, peer::Padding>,
                             Frame>::value;

// Takes the frames that may be packed together from the front of `frames`, and the one that ends them.
ByteView take_run(ByteView& frames) {
    wire::Reader reader(frames);
    std::size_t length = 0;
    while (!reader.done() && length < longest_packed_frame) {
        bool belongs = false;
        wire::read_frame<peer::Any>(reader, [&]<class Frame>(const Frame&) { belongs = !passes_unpacked<Frame>; });
        const std::size_t through = frames.size() - reader.rest().size();
        if (!belongs || through - length > longest_packed_frame) break;
        length = through;
    }
    return std::exchange(frames, reader.rest()).substr(0, length);
}

// `author` tells the lanes apart whose frames this one relays.
void cut_frames(compact::Writer& writer, ByteView frames, std::uint64_t author) {
    for (wire::Reader reader(frames); !reader.done();) {
        const auto cut_whole = [&](compact::Family family, std::uint64_t key) {
            writer.cut_varints(reader.rest().data(), family, key);
        };
        // A shard's send numbers and a gateway's ids are close together, and far from those of any other.
        wire::read_frame<peer::Any>(
            reader,
            wire::Overloaded{
                [&](const peer::Message& message) { compact::cut_parcel(writer, message.payload, message.from); },
                [&](const peer::Confirm& confirm) { cut_whole(compact::family::confirmation, confirm.from); },
                [&](const peer::Request& request) {
                    compact::cut_request(writer, request.payload, author);
                    cut_whole(compact::family::request_end, 0);
                },
                [&](const peer::Answer& /*answer*/) { cut_whole(compact::family::answer, 0); },
                [&](const peer::Relayed& relayed) {
                    writer.cut_varints(relayed.frame.data(), compact::family::relay, relayed.run);
                    cut_frames(writer, relayed.frame, relayed.run);
                },
                [&](const peer::Handed& handed) {
                    writer.cut(handed.frames.data(), compact::family::other);
                    cut_frames(writer, handed.frames, author);
                },
                [&]<class Frame>(const Frame& /*other*/) {
                    cut_whole(compact::family::other, wire::tag_of<peer::Any, Frame>);
                }});
    }
}

// False, with nothing added, if that gains nothing.
bool put_packed(ByteView before, ByteView run, Buffer& packet) {
    thread_local Buffer packed;
    packed.clear_after_burst();
    compact::Writer& writer = compact::Writer::of_this_thread();
    writer.begin(run);
    cut_frames(writer, run, 0);
    writer.finish(packed);
    if (!compact::is_worth_packing(packed.size(), run.size())) return false;
    packet.append(before);
    wire::put_frame<peer::Any>(packet, peer::Packed{packed.view()});
    return true;
}

}  // namespace

bool has_several_zones(const Map& map) {
    return std::ranges::any_of(map.boxes, [&](const Box& box) { return box.zone != map.boxes.front().zone; });
}

bool are_frames_worth_packing(const Map& map) {
    return map.protocol >= since::packed_frames && has_several_zones(map);
}

ByteView PacketPacker::pack(ByteView frames) const {
    thread_local Buffer packet;
    packet.clear_after_burst();
    const char* copied_to = frames.data();
    for (ByteView rest = frames; rest.size() >= shortest_run_;) {
        const ByteView run = take_run(rest);
        if (run.size() >= shortest_run_ && put_packed({copied_to, run.data()}, run, packet))
            copied_to = run.data() + run.size();
    }
    if (packet.empty()) return frames;
    packet.append({copied_to, frames.data() + frames.size()});
    return packet.view();
}

std::string unpack_packet(ByteView packet) {
    Buffer frames;
    Buffer scratch;
    const wire::Overloaded unpack{
        [&](const peer::Packed& packed) { frames.append(compact::read(packed.frames, scratch).value_or("")); },
        [&](const auto& other) { wire::put_frame<peer::Any>(frames, other); }};
    frames.append(wire::for_each_frame<peer::Any>(packet, unpack));
    return std::string(frames.view());
}

}  // namespace tandem
