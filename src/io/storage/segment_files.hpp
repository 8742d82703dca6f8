// Supplies the journal's files. They are used again and again, so that after the first lap
// a journal write changes nothing that the file system would have to sync as well.
#pragma once

#include <memory>

#include "base/os/file.hpp"
#include "io/storage/high_water.hpp"
#include "io/storage/past_files.hpp"

namespace tandem::storage {

struct OpenSegment {
    Serial serial = 0;
    std::uint64_t capacity = 0;
    std::shared_ptr<const os::File> file;  // Each write to it is synced before it completes.
};

// Every call blocks.
class SegmentFiles {
public:
    SegmentFiles(Folder folder, Serial highest, HighWater& high_water, PastFiles& past)
        : folder_(std::move(folder)),
          highest_(std::max(highest, high_water.highest_inherited_segment())),
          high_water_(high_water),
          past_(past) {}

    // A segment of about that size, whose name is durable.
    OpenSegment prepare(std::uint64_t bytes);
    // The segment holds nothing that is needed any more. A damaged one is not used again.
    void retire(Serial serial, bool is_damaged);
    [[nodiscard]] Serial highest() const { return highest_; }

private:
    const Folder folder_;
    Serial highest_;
    HighWater& high_water_;
    PastFiles& past_;
};

}  // namespace tandem::storage
