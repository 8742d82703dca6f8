#include "cluster/map/map_codec.hpp"

#include <zstd.h>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "base/wire.hpp"

namespace tandem {
namespace {

constexpr std::uint32_t format_version = 2;
constexpr std::size_t largest_map = std::size_t{64} << 20U;

struct Envelope {
    std::uint32_t format = 0;
    wire::Fixed64 checksum{};
    ByteView packed;
};

bool well_formed(const LineUp& line_up, std::size_t boxes) {
    return std::ranges::all_of(line_up.members, [&](const Member& member) {
        return member.box < boxes && line_up.find(member.box) == &member;
    });
}

bool well_formed(const ShardPlan& plan, std::size_t boxes) {
    const auto is_box = [&](BoxId box) { return box < boxes; };
    return plan.members().size() <= most_members &&
           std::ranges::all_of(plan.line_ups, [&](const LineUp& each) { return well_formed(each, boxes); }) &&
           std::ranges::all_of(plan.former, is_box) && (!plan.primary() || is_box(*plan.primary()));
}

bool well_formed(const Map& map) {
    const auto known = [](const Box& box) {
        return box.state <= BoxState::removed && box.fault <= BoxFault::unreachable;
    };
    const bool has_layout = (map.standbys == 0 && map.splits.empty()) ||
                            (std::uint64_t{map.standbys} + map.splits.size() < map.shards.size() &&
                             map.standbys <= map.shard_count() && map.layout().size() == map.shard_count());
    const std::vector<ChildInPlace>& children = map.later.since_9.children;
    const auto is_known = [&](const ChildInPlace& child) {
        return child.parent < map.shards.size() && child.lane < map.lanes;
    };
    if (children.size() > map.standbys + map.splits.size() || !std::ranges::all_of(children, is_known)) return false;
    const auto is_of_box = [&](const KeyHolder& holder) { return holder.box < map.boxes.size(); };
    if (!std::ranges::all_of(map.since_10().key_holders, is_of_box)) return false;
    return has_layout && map.lanes > 0 && map.spares <= most_spares && std::ranges::all_of(map.boxes, known) &&
           std::ranges::all_of(map.shards,
                               [&](const ShardPlan& plan) { return well_formed(plan, map.boxes.size()); }) &&
           std::ranges::all_of(map.lost, [&](ShardId shard) { return shard < map.shards.size(); });
}

// A later program may have added fields at the end. This one need only learn that it cannot run that protocol.
std::optional<Map> read_known_part(ByteView plain) {
    wire::Reader reader(plain);
    auto map = reader.get<Map>();
    return reader.ok() ? std::optional(std::move(map)) : std::nullopt;
}

}  // namespace

std::string encode_map(const Map& map) {
    const std::string plain = wire::encode(map);
    std::string packed(ZSTD_compressBound(plain.size()), '\0');
    const std::size_t size = ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), 1);
    TANDEM_CHECK(ZSTD_isError(size) == 0);
    packed.resize(size);
    return wire::encode(Envelope{format_version, wire::Fixed64{hash64(packed)}, packed});
}

MapPtr decode_map(ByteView bytes) {
    const auto envelope = wire::decode<Envelope>(bytes);
    if (!envelope || envelope->format != format_version) return nullptr;
    const ByteView packed = envelope->packed;
    if (envelope->checksum != wire::Fixed64{hash64(packed)}) return nullptr;
    const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
    if (size > largest_map) return nullptr;
    std::string plain(size, '\0');
    if (ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) != size) return nullptr;
    auto map = read_known_part(plain);
    if (!map || !well_formed(*map)) return nullptr;
    return std::make_shared<const Map>(std::move(*map));
}

}  // namespace tandem
