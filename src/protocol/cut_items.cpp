#include "protocol/cut_items.hpp"

namespace tandem {

void put_item(Buffer& stream, const item::Any& item) {
    Buffer frame;
    std::visit([&](const auto& kind) { wire::put_frame<item::Any>(frame, kind); }, item);
    wire::put(stream, frame.view());
}

std::optional<item::Any> decode_item(ByteView bytes) {
    wire::Reader frame(wire::Reader(bytes).get<ByteView>());
    std::optional<item::Any> decoded;
    wire::read_frame<item::Any>(frame, [&](const auto& kind) { decoded = kind; });
    return frame.done() ? decoded : std::nullopt;
}

ByteView take_item(ByteView& stream) {
    wire::Reader reader(stream);
    reader.get<ByteView>();
    if (!reader.ok()) return {};
    const ByteView first = stream.substr(0, stream.size() - reader.rest().size());
    stream = reader.rest();
    return first;
}

bool is_restored_on(const item::Any& item, Range of_shard) {
    const ByteView owner = std::visit(wire::Overloaded{[](const item::Letter& letter) { return letter.author; },
                                                       [](const item::Key& key) { return key.process; },
                                                       [](const item::EventHadRun& run) { return run.process; },
                                                       [](const item::Process& process) { return process.name(); },
                                                       [](const auto& /*nameless*/) { return ByteView(); }},
                                      item);
    return owner.empty() || of_shard.contains(point_of(owner));
}

}  // namespace tandem
