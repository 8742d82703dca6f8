// Where a node keeps the bytes of its processes at rest. They are appended to *runs*, which never change afterwards. A
// run lies in memory until the node is over its budget, and then the oldest goes to a file. Processes that change get
// new records, so old runs empty by themselves, and their owners move what is left in the emptiest.
//
// Where a record lies never shows in what is read back. The file is only a cache: a node that starts again fills it
// from snapshots and logs. See journal/cold-processes.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <limits>
#include <list>

#include "base/paged_file.hpp"
#include "protocol/process_memory.hpp"

namespace tandem {

struct ColdOptions {
    std::shared_ptr<SpillFile> file = std::make_shared<HeapSpillFile>();
    std::uint64_t memory_bytes = std::numeric_limits<std::int64_t>::max();  // For all processes, awake or not.
    std::size_t run_bytes = std::size_t{256} << 10U;                        // No more than this.
};

namespace runtime {

class Folds;

class RecordStore {
public:
    using RunNumber = std::uint32_t;  // Zero is none.

    struct Address {
        std::uint64_t size : 19 = 0;  // Zero for a record that has a longer run to itself.
        std::uint64_t offset : 18 = 0;
        std::uint64_t run : 26 = 0;
        std::uint64_t is_set : 1 = 0;  // The highest bit, which no pointer has.
    };

    explicit RecordStore(const ColdOptions& options = {});
    RecordStore(const RecordStore&) = delete;
    RecordStore& operator=(const RecordStore&) = delete;
    ~RecordStore();

    // `open` is the run that the caller is filling. Each has its own, so that its records lie together.
    // A run of *buried* records, which will seldom be read, goes to the file at once. It is no sign of short memory.
    Address add(RunNumber& open, ByteView record, bool is_buried = false);
    void close(RunNumber& open);
    // Appends the record. Throws std::runtime_error if the file gives back other bytes than it was given.
    void read(Address address, Buffer& out);
    void release(Address address);
    // It then takes one more `release` to free the record.
    void pin(Address address) { runs_[address.run].live += size_of(address); }
    // With its checksum.
    [[nodiscard]] std::size_t size_of(Address address) const;

    [[nodiscard]] bool has_any_on_disk() const { return memory_.on_disk != buried_on_disk_; }  // But for buried ones.
    [[nodiscard]] bool is_on_disk(Address address) const { return !runs_[address.run].pages.empty(); }
    // Starts to fetch it, from the disk or into the processor's cache. Many reads at once take little longer than one.
    void prefetch(Address address);
    // The same for its whole run.
    void prefetch_run(Address address);

    // Whether its owner should add the record again, so that its run can go.
    [[nodiscard]] bool should_move(Address address) const;
    // Makes that true of the record's whole run, which may hold what has been erased.
    void condemn(Address address) { runs_[address.run].is_condemned = true; }
    [[nodiscard]] bool is_condemned(Address address) const { return runs_[address.run].is_condemned; }
    // False once the file has nothing of the runs that have gone.
    bool wipe_a_free_page() { return file_.wipe_a_free_page(); }

    [[nodiscard]] const ProcessMemory& memory() const { return memory_; }
    [[nodiscard]] std::uint64_t budget() const { return budget_; }
    [[nodiscard]] bool is_over_budget_by_open_runs() const { return line_.empty() && memory_.packed > budget_; }
    void set_budget(std::uint64_t bytes) { budget_ = bytes; }
    // For the memory that an owner holds itself. `counted` is what it said last time.
    void recount(ProcessMemory& counted, std::uint64_t awake, std::uint64_t directory);
    // Writes a few runs to the file, if the node is over its budget.
    void write_out();

    // Of the processes that are awake.
    [[nodiscard]] Folds& folds() { return *folds_; }

private:
    struct Run {
        std::vector<char> bytes;                                 // Empty once it is in the file,
        boost::container::small_vector<std::uint64_t, 1> pages;  // at these offsets.
        std::uint32_t size = 0;
        std::uint32_t live = 0;  // The bytes that have not been released.
        std::uint32_t salt = 0;  // Of its checksums, so that a page whose writing was lost cannot pass for its own.
        bool is_open = false;
        bool is_condemned = false;
        bool is_buried = false;
        std::list<RunNumber>::iterator in_line;  // Set while it is closed and in memory.
    };

    RunNumber open_run();
    void free_run(RunNumber number);
    std::uint64_t& lately_prefetched(Address address);
    void move_to_file(Run& run);
    void read_from_file(const Run& run, std::size_t offset, std::span<char> into);
    [[nodiscard]] bool fetches_whole(RunNumber number);

    std::unique_ptr<Folds> folds_;
    PagedFile file_;
    std::uint64_t budget_;
    ProcessMemory memory_;
    std::uint64_t buried_on_disk_ = 0;
    std::vector<Run> runs_{1};
    std::vector<RunNumber> free_runs_;
    std::list<RunNumber> line_;  // The closed runs in memory, oldest first, but after the buried ones.
    std::uint32_t runs_opened_ = 0;
    std::uint32_t writes_to_skip_ = 0;

    // Several callers may ask for one record in turn, and each request is a system call.
    std::vector<std::uint64_t> lately_prefetched_;
    RunNumber last_prefetched_ = 0;

    // A run that is read several times in a row is fetched whole.
    RunNumber last_read_ = 0;
    std::uint32_t reads_in_a_row_ = 0;
    Buffer whole_;
};

}  // namespace runtime
}  // namespace tandem
