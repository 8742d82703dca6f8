#include "runtime/state/key_index.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <span>

#include "base/hash.hpp"
#include "base/prefetch.hpp"

namespace tandem::runtime {

class KeyIndex::Generation {
public:
    // With room for about so many keys.
    Generation(KeyNumber first, std::size_t keys, std::uint64_t salt)
        : first_(first),
          end_(first),
          salt_(salt),
          slots_(std::clamp(std::bit_floor(keys), fewest_slots, most_slots)),
          room_(slots_.size() * 3 / 4),
          slab_count_((slots_.size() + slots_in_slab - 1) / slots_in_slab),
          filter_(room_ / keys_in_block) {}

    [[nodiscard]] KeyNumber end() const { return end_; }
    [[nodiscard]] std::size_t size() const { return size_; }
    [[nodiscard]] std::size_t bytes_in_memory() const {
        return filter_.size() * sizeof(Block) + slots_.size() * sizeof(Slot);
    }

    // False if it is full.
    bool add(std::uint64_t hash, KeyNumber number) {
        const std::uint64_t mixed = mix(hash);
        if (size_ == room_ || number - first_ >= most_numbers) return false;
        const std::span slab = std::span(slots_).subspan(slab_of(mixed) * slab_size(), slab_size());
        const std::size_t free = probe(std::span<const Slot>(slab), mixed, [](Slot /*taken*/) {});
        if (free == slab.size()) return false;
        slab[free] = static_cast<Slot>(number - first_ + 1) << tag_bits | tag_of(mixed);
        Block& block = filter_[block_of(mixed)];
        for (std::size_t word = 0; word < block.words.size(); ++word) block.words[word] |= bit_of(mixed, word);
        end_ = number + 1;
        ++size_;
        return true;
    }

    void move_table_to(Spill& spill) {
        if (slots_.size() < slots_in_slab) return;
        for (std::size_t first = 0; first < slots_.size(); first += slots_in_slab)
            slabs_.emplace_back(spill, ByteView(reinterpret_cast<const char*>(&slots_[first]), slab_bytes));
        slots_ = std::vector<Slot>();
    }

    void prefetch(std::uint64_t hash) const { prefetch_lines<1>(&filter_[block_of(mix(hash))]); }

    void find(std::uint64_t hash, Candidates& found) const {
        const std::uint64_t mixed = mix(hash);
        const Block& block = filter_[block_of(mixed)];
        std::uint32_t missing = 0;
        for (std::size_t word = 0; word < block.words.size(); ++word)
            missing |= ~block.words[word] & bit_of(mixed, word);
        if (missing == 0) find_in_table(mixed, found);
    }

private:
    // Zero if it is free. Otherwise one more than the key's distance from the first, and then a tag from its hash.
    using Slot = std::uint32_t;
    static constexpr unsigned tag_bits = 10;
    static constexpr Slot tag_mask = (Slot{1} << tag_bits) - 1;
    static constexpr std::uint64_t most_numbers = (std::uint64_t{1} << (32 - tag_bits)) - 1;
    static constexpr std::size_t fewest_slots = 64;
    static constexpr std::size_t most_slots = std::size_t{1} << 20U;  // It takes a few milliseconds to spill them.
    // A search stays within one slab, and so reads only that.
    static constexpr std::size_t slots_in_slab = 4096;
    static constexpr std::size_t slab_bytes = slots_in_slab * sizeof(Slot);

    // Parquet's split-block filter. With 16 bits for each key, it takes one new key in 800 for a known one.
    struct alignas(32) Block {
        std::array<std::uint32_t, 8> words{};
    };
    static constexpr std::size_t keys_in_block = 16;

    static std::uint32_t bit_of(std::uint64_t mixed, std::size_t word) {
        constexpr std::array<std::uint32_t, 8> odd{0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d,
                                                   0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31};
        return 1U << (static_cast<std::uint32_t>(mixed) * odd[word] >> 27U);
    }
    static Slot tag_of(std::uint64_t mixed) { return static_cast<Slot>(mixed >> 32U) & tag_mask; }

    // Passes the taken slots from the hash's own to `visit`, and returns the free one after them, or the slab's size.
    static std::size_t probe(std::span<const Slot> slab, std::uint64_t mixed, const auto& visit) {
        for (std::size_t step = 0; step < slab.size(); ++step) {
            const std::size_t place = (mixed + step) & (slab.size() - 1);
            if (slab[place] == 0) return place;
            visit(slab[place]);
        }
        return slab.size();
    }

    [[nodiscard]] std::uint64_t mix(std::uint64_t hash) const {
        return hash64({reinterpret_cast<const char*>(&hash), sizeof hash}, salt_);
    }
    [[nodiscard]] std::size_t block_of(std::uint64_t mixed) const { return (mixed >> 32U) * filter_.size() >> 32U; }
    [[nodiscard]] std::size_t slab_of(std::uint64_t mixed) const { return mixed / slots_in_slab & (slab_count_ - 1); }
    [[nodiscard]] std::size_t slab_size() const { return std::min(slots_.size(), slots_in_slab); }

    [[gnu::noinline]] void find_in_table(std::uint64_t mixed, Candidates& found) const {
        const auto note = [&](Slot slot) {
            if ((slot & tag_mask) == tag_of(mixed)) found.push_back(first_ + (slot >> tag_bits) - 1);
        };
        if (slabs_.empty()) {
            probe(std::span(slots_).subspan(slab_of(mixed) * slab_size(), slab_size()), mixed, note);
            return;
        }
        std::array<Slot, slots_in_slab> slab{};
        slabs_[slab_of(mixed)].read().view().copy(reinterpret_cast<char*>(slab.data()), slab_bytes);
        probe(slab, mixed, note);
    }

    KeyNumber first_;
    KeyNumber end_;
    std::uint64_t salt_;
    std::vector<Slot> slots_;  // Empty once `slabs_` has them.
    std::size_t room_;
    std::size_t size_ = 0;
    std::size_t slab_count_;
    std::vector<Block> filter_;
    std::vector<SpilledBytes> slabs_;
};

void KeyIndex::add(std::uint64_t hash, KeyNumber number, std::uint64_t salt, Spill* spill) {
    if (!generations_.empty()) {
        std::shared_ptr<Generation>& last = generations_.back();
        if (last.use_count() > 1) last = std::make_shared<Generation>(*last);
        if (last->add(hash, number)) return;
        if (spill != nullptr) last->move_table_to(*spill);
    }
    std::size_t keys = 0;
    for (const auto& generation : generations_) keys += generation->size();
    generations_.push_back(std::make_shared<Generation>(number, 2 * keys, salt));
    generations_.back()->add(hash, number);
}

KeyIndex::Candidates KeyIndex::candidates(std::uint64_t hash) const {
    Candidates found;
    for (const auto& generation : generations_) generation->prefetch(hash);
    for (const auto& generation : generations_) generation->find(hash, found);
    std::ranges::sort(found, std::greater());
    return found;
}

void KeyIndex::forget_below(KeyNumber number) {
    std::erase_if(generations_, [&](const auto& generation) { return generation->end() <= number; });
}

std::size_t KeyIndex::bytes_in_memory() const {
    std::size_t bytes = 0;
    for (const auto& generation : generations_) bytes += generation->bytes_in_memory();
    return bytes;
}

}  // namespace tandem::runtime
