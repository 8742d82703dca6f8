// How packets are marked off in a stream: a length, a checksum, then the bytes.
#pragma once

#include <cstdint>
#include <optional>

#include "base/shrinker.hpp"

namespace tandem::net {

struct PacketHeader {
    std::uint32_t length = 0;
    std::uint32_t checksum = 0;
};

void put_packet_header(Buffer& out, ByteView packet);

// Cuts a stream into packets, however it arrives. It yields nothing at or after a damaged one.
class PacketReader {
public:
    // Append received bytes to this. Ends the life of the last packet.
    Buffer& input();
    // The next whole packet, valid until the next call.
    std::optional<ByteView> next();
    [[nodiscard]] bool damaged() const { return damaged_; }
    void shrink() { shrinker_.shrink(input()); }

private:
    Buffer input_;
    Shrinker shrinker_;
    std::size_t taken_ = 0;
    bool damaged_ = false;
};

}  // namespace tandem::net
