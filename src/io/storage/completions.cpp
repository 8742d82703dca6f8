#include "io/storage/completions.hpp"

namespace tandem::storage {

void Completions::post(Completion completion) {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(completion));
    doorbell_.ring();
}

std::vector<Completions::Completion> Completions::take() {
    doorbell_.silence();
    const std::lock_guard lock(mutex_);
    return std::exchange(posted_, {});
}

os::Worker::OnFailure Completions::passing_on_failure() {
    return
        [this](const std::exception_ptr& error) { post([error](StoreListener&) { std::rethrow_exception(error); }); };
}

}  // namespace tandem::storage
