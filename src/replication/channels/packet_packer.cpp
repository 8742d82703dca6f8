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

// Whether the first `length` bytes of `frames` may be packed together. If not, it drops them as far as the frame that
// ends their run.
bool begins_with_run(ByteView& frames, std::size_t length) {
    wire::Reader reader(frames);
    while (frames.size() - reader.rest().size() < length) {
        const std::size_t before = reader.rest().size();
        bool belongs = false;
        wire::read_frame<peer::Any>(reader, [&]<class Frame>(const Frame&) { belongs = !passes_unpacked<Frame>; });
        if (belongs && before - reader.rest().size() <= longest_packed_frame) continue;
        frames = reader.rest();
        return false;
    }
    return true;
}

// Stops at a frame that passes unpacked or is cut short. `author` tells the lanes apart whose frames this one relays.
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
                [&](const peer::Inputs& inputs) {
                    writer.cut_varints(inputs.events.data(), compact::family::bundle);
                    compact::cut_events(writer, inputs.events);
                },
                [&](const peer::Answers& answers) {
                    writer.cut_varints(answers.steps.data(), compact::family::answer, 1);
                    writer.cut(reader.rest().data(), compact::family::steps);
                },
                [&](const peer::Relayed& relayed) {
                    writer.cut_varints(relayed.frame.data(), compact::family::relay, relayed.run);
                    cut_frames(writer, relayed.frame, relayed.run);
                    writer.cut(reader.rest().data(), compact::family::other);
                },
                [&](const peer::Handed& handed) {
                    writer.cut(handed.frames.data(), compact::family::other);
                    cut_frames(writer, handed.frames, author);
                    writer.cut(reader.rest().data(), compact::family::other);
                },
                [&]<class Frame>(const Frame& /*other*/) {
                    passes_unpacked<Frame> ? reader.fail()
                                           : cut_whole(compact::family::other, wire::tag_of<peer::Any, Frame>);
                }});
    }
}

// Packs as many frames from the front of `frames` as belong together, and returns those.
ByteView pack_run(ByteView frames, Buffer& packed) {
    const ByteView most = frames.substr(0, compact::Writer::most_bytes);
    compact::Writer& writer = compact::Writer::of_this_thread();
    writer.begin(most);
    cut_frames(writer, most, 0);
    packed.clear_after_burst();
    writer.finish(packed);
    return {frames.data(), writer.cut_at()};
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
    thread_local Buffer packed;
    packet.clear_after_burst();
    const char* copied_to = frames.data();
    for (ByteView rest = frames; rest.size() >= shortest_run_;) {
        if (!begins_with_run(rest, shortest_run_)) continue;
        const ByteView run = pack_run(rest, packed);
        rest.remove_prefix(run.size());
        if (!compact::is_worth_packing(packed.size(), run.size())) continue;
        packet.append({std::exchange(copied_to, rest.data()), run.data()});
        wire::put_frame<peer::Any>(packet, peer::Packed{packed.view()});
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
