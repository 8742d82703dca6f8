// A shard's memory that it has refused an input with a key. No blank can take a key's place, so without it a stray copy
// or a restarted program's repeat could be applied after later inputs. It lies among the shard's keys, under an id made
// of the key and the input's digest. So the key itself stays free for a mended input.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

class KeptRefusal {
public:
    // For an input that has the note KeepsRefusal.
    KeptRefusal(Turn& turn, std::string_view process, const InputNotes& notes)
        : turn_(turn), process_(process), notes_(notes) {}

    // Each gives the sealed Notice to answer with, which lasts until the turn makes another.
    [[nodiscard]] std::optional<ByteView> find() const;
    // Empty if the refusal is not one to keep.
    std::optional<ByteView> keep(std::string_view why);

private:
    [[nodiscard]] KeyId id_for(InputDigest digest) const;

    Turn& turn_;
    std::string_view process_;
    const InputNotes& notes_;
};

}  // namespace tandem::runtime
