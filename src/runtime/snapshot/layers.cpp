#include "runtime/snapshot/layers.hpp"

#include <algorithm>

#include "runtime/snapshot/snapshot.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t trailer_bytes = 2 * sizeof(wire::Fixed64);

void require(bool is_well_formed) {
    if (!is_well_formed) throw std::runtime_error("the snapshot is malformed");
}

[[noreturn]] void fail_checksum() {
    throw std::runtime_error("the snapshot fails its checksum");
}

// Lengths stand at the ends, since a layer's start has left the node before its length is known.
ByteView take_last_layer(ByteView& snapshot) {
    if (snapshot.size() < trailer_bytes) fail_checksum();
    const std::size_t before_trailer = snapshot.size() - trailer_bytes;
    const auto length = static_cast<std::uint64_t>(wire::Reader(snapshot.substr(before_trailer)).get<wire::Fixed64>());
    if (length > before_trailer) fail_checksum();
    const ByteView layer = snapshot.substr(before_trailer - length);
    snapshot.remove_suffix(layer.size());
    return layer;
}

}  // namespace

ByteView verified(ByteView summed) {
    const ByteView bytes = summed.substr(0, summed.size() - std::min(summed.size(), sizeof(wire::Fixed64)));
    if (wire::decode<wire::Fixed64>(summed.substr(bytes.size())) != wire::Fixed64{hash64(bytes)}) {
        fail_checksum();
    }
    return bytes;
}

std::vector<Layer> read_layers(ByteView snapshot) {
    std::vector<Layer> layers;
    while (!snapshot.empty()) {
        ByteView bytes = verified(take_last_layer(snapshot));
        bytes.remove_suffix(sizeof(wire::Fixed64));
        wire::Reader in(bytes);
        require(in.get<std::uint32_t>() == snapshot_format);
        auto head = in.get<LayerHead>();
        require(in.ok());
        layers.push_back({std::move(head), in.rest()});
    }
    std::ranges::reverse(layers);
    return layers;
}

std::vector<std::pair<ByteView, const Layer*>> newest_records(const std::vector<Layer>& layers, RecordKind kind,
                                                              std::uint64_t first, std::uint64_t count,
                                                              std::uint64_t may_lack) {
    std::uint64_t bytes = 0;
    for (const Layer& layer : layers) bytes += layer.records.size();
    require(count <= bytes + may_lack);
    std::vector<std::pair<ByteView, const Layer*>> newest(count);
    for (const Layer& layer : layers) {
        for (wire::Reader in(layer.records); !in.done();) {
            const auto record = in.get<LayerRecord>();
            require(in.ok());
            if (record.kind == kind && record.number - first < count)
                newest[record.number - first] = {record.bytes, &layer};
        }
    }
    const auto lacking = std::ranges::count_if(newest, [](const auto& each) { return each.second == nullptr; });
    require(std::cmp_less_equal(lacking, may_lack));
    return newest;
}

LayerSizes sizes_of_layers(ByteView snapshot) {
    LayerSizes sizes;
    if (wire::Reader(snapshot).get<std::uint32_t>() != snapshot_format) return sizes;
    while (!snapshot.empty()) sizes.increments += std::exchange(sizes.base, take_last_layer(snapshot).size());
    return sizes;
}

}  // namespace tandem::runtime
