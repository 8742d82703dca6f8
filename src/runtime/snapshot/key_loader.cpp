#include "runtime/snapshot/key_loader.hpp"

#include <ranges>

namespace tandem::runtime {

KeyLoader::KeyLoader(Keys& keys, std::uint64_t count, const std::vector<Layer>& layers, const Remains* remains)
    : keys_(keys), end_(keys.end_number() + count), remains_(remains) {
    for (const Layer& layer : std::views::reverse(layers)) cursors_.push_back({wire::Reader(layer.records)});
}

void KeyLoader::Cursor::advance_to(KeyNumber number) {
    if (record && record->number >= number) return;
    for (record.reset(); !record && !rest.done() && rest.ok();) {
        if (const auto next = rest.get<LayerRecord>(); next.kind == RecordKind::key && next.number >= number)
            record = next;
    }
}

std::optional<ByteView> KeyLoader::newest_record(KeyNumber number) {
    if (number >= newest_until_) {
        newest_ = 0;
        newest_until_ = end_;
    }
    for (; newest_ < cursors_.size(); ++newest_) {
        Cursor& cursor = cursors_[newest_];
        cursor.advance_to(number);
        if (!cursor.record) continue;
        if (cursor.record->number == number) return cursor.record->bytes;
        newest_until_ = std::min(newest_until_, cursor.record->number);
    }
    return std::nullopt;
}

bool KeyLoader::load_piece(std::size_t bytes) {
    constexpr std::size_t bytes_as_dear = 16;  // Beside those of its record.
    const auto malformed = [] { return std::runtime_error("the snapshot is malformed"); };
    for (std::size_t loaded = 0; keys_.end_number() != end_; loaded += bytes_as_dear) {
        if (loaded >= bytes) return false;
        const KeyNumber number = keys_.end_number();
        if (const std::optional<ByteView> record = newest_record(number)) {
            wire::Reader in(*record);
            keys_.append(Key::load(in));
            if (!in.ok() || !in.done()) throw malformed();
            loaded += record->size();
        } else {
            if (remains_ == nullptr || !remains_->has_key(number)) throw malformed();
            const Key& kept = remains_->shard.keys.pages().at(number);
            keys_.append(kept);
            loaded += kept.reply.size();
        }
    }
    return true;
}

}  // namespace tandem::runtime
