#include "runtime/cut/patch.hpp"

#include <algorithm>
#include <bit>

#include "base/wire.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t patch_block = 32;

// Bytes of its own, and then some of the base's.
struct PatchPiece {
    ByteView own;
    std::uint64_t from = 0;
    std::uint64_t size = 0;
};

// Rounded down to whole blocks, unless it is all of `wanted`.
std::size_t common_start(ByteView base, ByteView wanted) {
    constexpr std::size_t stride = 16 * patch_block;
    const std::size_t most = std::min(base.size(), wanted.size());
    std::size_t same = 0;
    while (same + stride <= most && std::memcmp(&base[same], &wanted[same], stride) == 0) same += stride;
    while (same + patch_block <= most && std::memcmp(&base[same], &wanted[same], patch_block) == 0) same += patch_block;
    return base.substr(same).starts_with(wanted.substr(same)) ? wanted.size() : same;
}

// A number that grows moves what follows by a byte, and a list by any length. Searching far is slow, so it is done ever
// more seldom while it fails.
std::size_t find_block(ByteView base, ByteView block, std::size_t expected, std::size_t misses) {
    expected = std::min(expected, base.size());
    if (base.substr(expected).starts_with(block)) return expected;
    const std::size_t reach = misses >= 4 && std::has_single_bit(misses) ? 4 * misses * patch_block : patch_block;
    const std::size_t from = expected - std::min(expected, reach);
    return base.substr(0, expected + reach + block.size()).find(block, from);
}

}  // namespace

bool make_patch(ByteView base, ByteView wanted, std::size_t most_bytes, Buffer& patch) {
    std::size_t next_in_base = 0;
    std::size_t own = 0;  // At the start of `wanted`.
    while (own + patch_block <= wanted.size()) {
        if (patch.size() + own > most_bytes) return false;
        const std::size_t from =
            find_block(base, wanted.substr(own, patch_block), next_in_base + own, own / patch_block);
        if (from == ByteView::npos) {
            own += patch_block;
            continue;
        }
        const std::size_t size = common_start(base.substr(from), wanted.substr(own));
        wire::put(patch, PatchPiece{wanted.substr(0, own), from, size});
        wanted.remove_prefix(std::exchange(own, 0) + size);
        next_in_base = from + size;
    }
    wire::put(patch, PatchPiece{wanted});
    return patch.size() <= most_bytes;
}

void apply_patch(ByteView base, ByteView patch, Buffer& out) {
    out.reserve(base.size() + patch.size());
    for (wire::Reader pieces(patch); !pieces.done();) {
        const auto piece = pieces.get<PatchPiece>();
        out.append(piece.own);
        out.append(base.substr(std::min(piece.from, base.size()), piece.size));
    }
}

}  // namespace tandem::runtime
