#include "io/net/packet.hpp"

#include "base/os/checksum.hpp"
#include "io/net/links.hpp"

namespace tandem::net {
namespace {

std::uint32_t checksum_of(ByteView packet) {
    return static_cast<std::uint32_t>(os::checksum(packet));
}

}  // namespace

void put_packet_header(Buffer& out, ByteView packet) {
    const PacketHeader header{static_cast<std::uint32_t>(packet.size()), checksum_of(packet)};
    std::memcpy(out.reserve(sizeof header), &header, sizeof header);
    out.grow(sizeof header);
}

Buffer& PacketReader::input() {
    shrinker_.consume(input_, std::exchange(taken_, 0));
    return input_;
}

std::optional<ByteView> PacketReader::next() {
    const ByteView rest = input_.view().substr(taken_);
    PacketHeader header;
    if (rest.size() >= sizeof header) {
        std::memcpy(static_cast<void*>(&header), rest.data(), sizeof header);
        const ByteView packet = rest.substr(sizeof header, header.length);
        const bool whole = packet.size() == header.length;
        damaged_ = header.length > max_packet_bytes || (whole && checksum_of(packet) != header.checksum);
        if (whole && !damaged_) {
            taken_ += sizeof header + packet.size();
            return packet;
        }
    }
    input();
    return std::nullopt;
}

}  // namespace tandem::net
