// The way back from the store's workers to the lane's thread.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "base/os/mailbox.hpp"
#include "base/os/worker.hpp"
#include "protocol/store.hpp"

namespace tandem::storage {

class Completions {
public:
    using Completion = std::function<void(StoreListener&)>;

    [[nodiscard]] const os::Doorbell& doorbell() const { return doorbell_; }
    // From any thread.
    void post(Completion completion);
    std::vector<Completion> take();
    // For a worker: posts a completion that throws what its job threw.
    os::Worker::OnFailure passing_on_failure();

private:
    os::Doorbell doorbell_;
    std::mutex mutex_;
    std::vector<Completion> posted_;
};

}  // namespace tandem::storage
