// Loads the idempotency keys of a snapshot, a piece at a time. There may be millions, so it makes no list of them. It
// relies on each layer's having its keys in the order of their numbers.
#pragma once

#include "runtime/snapshot/layers.hpp"
#include "runtime/snapshot/patch.hpp"

namespace tandem::runtime {

class KeyLoader {
public:
    // `keys` is to get `count` more. It and the bytes of the layers must outlive this, and so must `remains`, if any.
    KeyLoader(Keys& keys, std::uint64_t count, const std::vector<Layer>& layers, const Remains* remains);

    // True once it has them all. Throws std::runtime_error if one is missing or malformed.
    bool load_piece(std::size_t bytes);

private:
    struct Cursor {
        wire::Reader rest;
        std::optional<LayerRecord> record;  // The key at which it stands.

        // To the first key from that number on, or past the layer's end.
        void advance_to(KeyNumber number);
    };

    // Empty if no layer has it.
    std::optional<ByteView> newest_record(KeyNumber number);

    Keys& keys_;
    KeyNumber end_;
    const Remains* remains_;
    std::vector<Cursor> cursors_;  // Newest layer first.
    std::size_t newest_ = 0;       // Below `newest_until_`, the cursors before this one have no key.
    KeyNumber newest_until_ = 0;
};

}  // namespace tandem::runtime
