#include "runtime/state/producers.hpp"

#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

struct SavedProducer {
    ProducerId producer{};
    std::uint64_t seq = 0;
    ByteView reply;
};

wire::Fixed64 hash_of(std::string_view process, ProducerId key) {
    return wire::Fixed64{hash64(process, static_cast<std::uint64_t>(key))};
}

}  // namespace

Producers::Latest Producers::latest_of_others(ProducerId producer) const {
    const auto found = others_->find(producer);
    return found == others_->end() ? Latest{} : Latest{found->second.seq, found->second.reply};
}

void Producers::record_new_or_replied(ProducerId producer, std::uint64_t seq, ByteView reply) {
    if (empty() && reply.empty()) {
        first_ = producer;
        first_seq_ = seq;
        return;
    }
    if (producer == first_) first_seq_ = 0;
    if (!others_) others_ = std::make_unique<std::map<ProducerId, Other>>();
    Other& other = (*others_)[producer];
    other.seq = seq;
    other.reply = reply;
}

void Producers::forget(ProducerId producer) {
    if (producer == first_) first_seq_ = 0;
    if (others_ && others_->erase(producer) != 0 && others_->empty()) others_.reset();
}

void Producers::save(Buffer& out) const {
    wire::put(out, first_seq_);
    if (first_seq_ != 0) wire::put(out, first_);
    wire::put(out, others_ ? others_->size() : 0);
    if (!others_) return;
    for (const auto& [producer, other] : *others_) wire::put(out, SavedProducer{producer, other.seq, other.reply});
}

void Producers::load(wire::Reader& in) {
    in.read(first_seq_);
    if (first_seq_ != 0) in.read(first_);
    for (const SavedProducer& saved : in.get<std::vector<SavedProducer>>()) {
        if (!others_) others_ = std::make_unique<std::map<ProducerId, Other>>();
        others_->emplace(saved.producer, Other{saved.seq, std::string(saved.reply)});
    }
}

std::string* Keys::find(std::string_view process, ProducerId key) {
    const auto found = replies_.find(hash_of(process, key));
    return found == replies_.end() ? nullptr : &found->second;
}

void Keys::add(std::string_view process, ProducerId key, ByteView reply, WallTime now) {
    const wire::Fixed64 hash = hash_of(process, key);
    if (replies_.emplace(hash, reply).second) oldest_first_.push_back({hash, now});
}

void Keys::expire(WallTime now) {
    while (!oldest_first_.empty() && now - oldest_first_.front().time > limits::key_age) {
        replies_.erase(oldest_first_.front().hash);
        oldest_first_.pop_front();
    }
}

void Keys::save(Buffer& out) const {
    wire::put(out, oldest_first_.size());
    for (const Use& use : oldest_first_) {
        wire::put(out, use);
        wire::put(out, replies_.at(use.hash));
    }
}

void Keys::load(wire::Reader& in) {
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        const auto use = in.get<Use>();
        if (replies_.emplace(use.hash, in.get<ByteView>()).second) oldest_first_.push_back(use);
    }
}

}  // namespace tandem::runtime
