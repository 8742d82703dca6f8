// A shard's idempotency keys in the order of their numbers, by *pages*. All but the few that changed last lie in the
// spill. A copy shares the pages, costs little, and stays as it was, which is how snapshots, cuts and splits get
// theirs.
//
// An erasure or a split may concern any of millions of keys. So it is only noted, as an *edit*. Whoever reads a page
// sees it edited, and `tidy_piece` rewrites the pages later. None of that shows in what executing a log yields.
// Whatever reads a page may wait for the disk, and throws std::runtime_error if that fails.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/fifo.hpp"
#include "base/layout.hpp"
#include "base/spill.hpp"
#include "protocol/input_notes.hpp"
#include "runtime/state/change_watcher.hpp"

namespace tandem::runtime {

// Whether it is what an erasure leaves in place of a reply.
bool is_erased_reply(ByteView reply);

struct Key {
    KeyId id;  // Its low half has the process mixed in.
    WallTime since;
    InputDigest digest = 0;
    wire::Fixed64 process{};  // The hash of its name.
    std::string reply;
    // Its process's. From `since::placed_keys` on, an input's key has it, and so can follow that process in a split.
    std::optional<Point> point;
    bool has_left = false;  // In a split. Only its number stays.

    // A key with no point stays in both halves of a split, and counts towards the limits of protocol 10.
    [[nodiscard]] bool is_unplaced() const { return !point && !has_left; }
    [[nodiscard]] bool had_other_input(InputDigest other) const { return digest != 0 && digest != other; }
    void erase_reply(bool tells_repeats);

    void save(Buffer& out) const;
    // From all that is left of `in`.
    static Key load(wire::Reader& in);
};

class KeyPages {
public:
    // It must outlive this and every copy. Without one, all pages stay in memory.
    void use(Spill& spill) { spill_ = &spill; }
    [[nodiscard]] Spill* spill() const { return spill_; }

    [[nodiscard]] KeyNumber first() const { return first_; }
    [[nodiscard]] KeyNumber end() const { return end_; }
    [[nodiscard]] bool empty() const { return first_ == end_; }
    // About what saving them all takes. It counts the keys that have left until their pages have been tidied.
    [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
    // Valid until the next call of anything here.
    [[nodiscard]] const Key& at(KeyNumber number) const;
    // A copy that has only the keys from that number on.
    [[nodiscard]] KeyPages from(KeyNumber number) const;
    // In order, the unplaced keys of that process, or of all. It reads no page that has none.
    [[nodiscard]] std::vector<KeyNumber> unplaced(std::optional<wire::Fixed64> process) const;

    void begin_at(KeyNumber number) { first_ = end_ = number; }
    void push_back(Key key);
    // Only its time, its digest and its reply may differ.
    void replace(KeyNumber number, Key key);
    // The same if only the reply does. A page on disk is rewritten later, for all the replies that it has had by then.
    void replace_reply(KeyNumber number, Key key);
    // Until it is replaced, that key is read from memory.
    void keep_at_hand(KeyNumber number) {
        at_hand_.insert_or_assign(at_hand_.end(), number, Apart{at(number), edits_});
    }
    // Drops keys from the front while they have left, or date from before `time`. It shows each unplaced one first.
    void drop_older(WallTime time, const std::function<void(const Key&)>& on_unplaced);

    // The two edits. They concern only keys with points, and none that is added later.
    void erase_replies(wire::Fixed64 process, bool tells_repeats);
    void keep_only(Range range);
    [[nodiscard]] bool has_untidy_split() const { return divided_by_ > tidied_through_; }
    // Once `tidy_piece` has returned true, no page has what the edits before `begin_tidying` took away.
    void begin_tidying();
    bool tidy_piece(std::size_t bytes);

private:
    using EditNumber = std::uint64_t;  // From 1.

    struct Page {
        std::vector<Key> keys;  // Empty once `spilled` has them.
        SpilledBytes spilled;
        std::size_t bytes = 0;
        WallTime latest;
        std::vector<wire::Fixed64> unplaced;  // The process of each such key.

        void add(Key key);
    };
    struct Held {
        std::shared_ptr<Page> page;
        EditNumber edited_through = 0;
    };
    using Pages = std::map<KeyNumber, Held>;  // By the number of their first key.

    // A key that is in memory by itself.
    struct Apart {
        Key key;
        EditNumber edited_through = 0;
    };
    using KeysApart = std::map<KeyNumber, Apart>;

    struct Erasure {
        EditNumber number = 0;
        bool tells_repeats = false;
    };

    [[nodiscard]] std::size_t page_bytes() const;
    [[nodiscard]] KeyNumber end_of(Pages::const_iterator page) const;
    // Applies the later edits. False if that has changed nothing.
    bool edit(Key& key, EditNumber edited_through) const;
    // As they are once edited. The second also says whether that has changed any.
    [[nodiscard]] std::vector<Key> read(const Held& held) const { return read_and_edit(held).first; }
    [[nodiscard]] std::pair<std::vector<Key>, bool> read_and_edit(const Held& held) const;
    // Puts the keys into new pages in memory, in place of those that have their numbers.
    void rewrite(KeyNumber first, std::vector<Key> keys);
    // Whether the page can be changed where it is.
    [[nodiscard]] bool is_open(const Held& held) const;
    Pages::iterator open_page_of(KeyNumber number);
    void spill_oldest_pages();
    // Puts what has changed into the first page that lacks some of it.
    void write_back_a_page();
    void forget_change(KeyNumber number);
    void drop_pages_older(WallTime time, const std::function<void(const Key&)>& on_unplaced);

    Spill* spill_ = nullptr;
    Pages pages_;  // They may begin with keys that have been dropped, and even with whole pages of such.
    KeyNumber first_ = 0;
    KeyNumber end_ = 0;
    std::uint64_t bytes_ = 0;
    Fifo<KeyNumber> in_memory_;  // Where those pages begin, oldest first. Some may have gone since.
    KeysApart changed_;          // Their pages have earlier replies.
    std::size_t changed_bytes_ = 0;
    KeysApart at_hand_;

    EditNumber edits_ = 0;
    std::multimap<wire::Fixed64, Erasure> erasures_;  // By process, and then in order.
    Range kept_ = all_points;
    EditNumber divided_by_ = 0;
    EditNumber tidied_through_ = 0;
    EditNumber tidying_through_ = 0;
    KeyNumber next_to_tidy_ = 0;

    // The spilled page that was read last, and how far, since most readers go on in order.
    struct Read {
        SpilledBytes from;
        std::string bytes;
        std::size_t offset = 0;
        KeyNumber passed = 0;  // So many keys lie before that.
    };
    mutable Read read_;
    mutable Key found_;
};

}  // namespace tandem::runtime
