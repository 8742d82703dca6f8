#include "runtime/node_core.hpp"

#include "runtime/node_shards.hpp"

namespace tandem {

NodeCore::NodeCore(const NodeOptions& options) : shards_(std::make_unique<Shards>(options)) {}

NodeCore::~NodeCore() = default;

std::size_t NodeCore::receive(ByteView frames, Buffer& out) {
    return shards_->receive(frames, out);
}

bool NodeCore::has_backlog() const {
    return shards_->has_backlog();
}

void NodeCore::work(Buffer& out) {
    shards_->work(out);
}

bool NodeCore::leads_any() const {
    return shards_->leads_any();
}

bool NodeCore::take_dropped() {
    return shards_->take_dropped();
}

const ProcessMemory& NodeCore::memory() const {
    return shards_->records().memory();
}

void NodeCore::set_memory_budget(std::uint64_t bytes) {
    shards_->records().set_budget(bytes);
}

const Activity& NodeCore::activity() const {
    return shards_->activity();
}

}  // namespace tandem
