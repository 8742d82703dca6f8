// What one copy of a shard held at a cut. Nothing is copied at the cut itself: a process is saved when it is
// read, or just before it changes. Every copy that ran the cut from its opening has the same image, so a reader goes
// on from a new primary where it stopped. No snapshot holds an image, and none affects execution.
#pragma once

#include "protocol/cut_items.hpp"
#include "runtime/consume/saving.hpp"
#include "runtime/cut/saved_units.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

// Its stream comes in numbered *units*: the tables, the letters in flight, each key, each process and then the
// backlogs.
class Image {
public:
    // At the cut's opening. The shard and the store must outlive the image.
    Image(ShardState& shard, RecordStore& store, CutContents contents);

    // The frames of output::Send of each entry between the opening and the cut. False if there are too many to keep.
    [[nodiscard]] bool keep_sends(ByteView sends);
    // Between two entries.
    void take();
    [[nodiscard]] const answer::Cut& summary() const { return summary_; }
    // `taken` has, for each shard, the highest number that it had taken from this one at its own cut.
    void seal(const std::vector<SendNumber>& taken);

    void save_process(std::size_t place);

    // False if the cursor is outside what is left. All before it is freed.
    bool skip_to(CutCursor cursor);
    // Returns where the next page begins, unless this is the last.
    std::optional<CutCursor> read(CutCursor from, std::size_t page_bytes, Buffer& page);

private:
    static constexpr std::uint64_t tables_unit = 0;
    static constexpr std::uint64_t letters_unit = 1;
    static constexpr std::uint64_t first_key_unit = 2;

    void save(std::uint64_t unit);
    [[nodiscard]] bool must_save(std::uint64_t unit) const { return unit >= first_wanted_ && !saved_.contains(unit); }
    void read_unit(std::uint64_t unit, Buffer& out);
    // As the shard now is.
    void write(std::uint64_t unit, Buffer& out);
    void write_pinned(std::uint64_t unit, Buffer& out);
    [[nodiscard]] bool needs_process(std::size_t place) const;
    void prefetch(std::uint64_t unit) const;
    void write_tables(Buffer& out) const;
    void write_key(const Key& key, Buffer& out) const;
    void write_scanned(const Process& process, Buffer& out);
    static void write_waiting(const Process& process, ByteView state, Buffer& out);
    void write_state(const Process& process, Buffer& out);
    void write_letters(ByteView letters, Buffer& out) const;
    void write_mail(const item::Mail& mail, Buffer& out) const;

    ShardState& shard_;
    const CutContents contents_;
    Buffer sends_;  // Until it is sealed.
    std::size_t most_send_bytes_ = 0;
    answer::Cut summary_;
    KeyPages keys_;
    std::uint64_t first_process_unit_ = 0;
    std::uint64_t first_backlog_unit_ = 0;
    std::vector<BacklogPart> backlogs_;
    std::uint64_t first_wanted_ = 0;
    std::uint64_t prefetched_ = 0;  // The units before this one.
    SavedUnits saved_;
    Buffer unit_;  // The bytes of the one that is being read. A large one stays here until its last page.
    std::optional<std::uint64_t> divided_unit_;
    Buffer state_;
    std::uint64_t scanned_bytes_ = 0;  // Of whole states, for the page that is being read.
};

}  // namespace tandem::runtime
