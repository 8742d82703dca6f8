#include "gateway/dispatch/state_reader.hpp"

namespace tandem {
namespace {

class StateReader final : public Caller, public std::enable_shared_from_this<StateReader> {
public:
    StateReader(Calls& calls, ByteView process, std::shared_ptr<Caller> caller)
        : calls_(calls), process_(process), caller_(std::move(caller)) {}

    void ask(std::uint64_t tag) {
        calls_.call(calls_.shard_of(process_), request::ReadPart{process_, bytes_.size(), checksum_},
                    shared_from_this(), tag);
    }

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        if (const auto* part = std::get_if<answer::StatePart>(&answer)) return add(tag, *part);
        if (bytes_.empty()) return caller_->on_answer(tag, answer);
        // The copy is gone, as after a failover.
        if (--tries_left_ == 0) return caller_->on_failure(tag, Failure::busy);
        bytes_.clear();
        ask(tag);
    }

    void on_failure(std::uint64_t tag, Failure failure) override { caller_->on_failure(tag, failure); }

private:
    void add(std::uint64_t tag, const answer::StatePart& part) {
        if (bytes_.empty()) {
            whole_ = part.part;
            checksum_ = part.checksum;
            bytes_.reserve(part.total);
        }
        bytes_ += part.part.state;
        if (bytes_.size() < part.total) return ask(tag);
        whole_.state = bytes_;
        // The state may be let go on another thread, so it must not keep the caller.
        std::exchange(caller_, nullptr)->on_large_state(tag, {shared_from_this(), &whole_});
    }

    Calls& calls_;
    std::string process_;
    std::shared_ptr<Caller> caller_;
    answer::State whole_;
    std::string bytes_;
    wire::Fixed64 checksum_{};
    int tries_left_ = 3;
};

}  // namespace

void read_state(Calls& calls, ByteView process, std::shared_ptr<Caller> caller, std::uint64_t tag) {
    std::make_shared<StateReader>(calls, process, std::move(caller))->ask(tag);
}

}  // namespace tandem
