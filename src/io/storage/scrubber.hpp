// Reads stored files back at a slow pace, so that damage is found while the nodes still hold what the files held.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/os/priority.hpp"
#include "base/os/worker.hpp"
#include "io/storage/disk_store.hpp"
#include "io/storage/scan.hpp"
#include "io/storage/snapshot_files.hpp"

namespace tandem::storage {

// Only `await_rest` blocks. Checks run in the order of their calls, and each answers on the scrubber's own thread.
class Scrubber {
public:
    using Answer = std::function<void(bool is_sound)>;

    Scrubber(Folder folder, ScrubbingPace pace) : folder_(std::move(folder)), pace_(pace) {
        worker_.post(os::give_way);
    }
    Scrubber(const Scrubber&) = delete;
    Scrubber& operator=(const Scrubber&) = delete;
    ~Scrubber();

    // Whether intact blocks fill the extent.
    void check(Extent extent, Answer answer);
    void check(SnapshotFile file, Answer answer);
    void pause(std::function<void()> then);
    // Returns once the scrubber has closed whatever file it had open.
    void await_rest() { const std::lock_guard lock(mutex_); }

private:
    void run(std::function<bool()> check, Answer answer);
    void rest_for(std::uint64_t bytes);
    void rest(std::chrono::duration<double> time);

    const Folder folder_;
    const ScrubbingPace pace_;
    std::mutex mutex_;  // Its thread holds this while it works, except when it rests.
    std::condition_variable_any on_stop_;
    bool is_stopping_ = false;
    os::Worker worker_{"scrubber"};
};

}  // namespace tandem::storage
