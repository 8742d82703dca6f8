#include "runtime/all/table_values.hpp"

namespace tandem::runtime {
namespace {

std::shared_ptr<const void> load(const TableValue& value, schema::Problem& problem) {
    const auto loaded = std::make_shared<Instance>();
    if (!value.message.empty()) loaded->keep({value.type, ByteView(value.message).substr(schema::fingerprint_size)});
    problem = value.message.empty() ? loaded->start(*value.type) : loaded->load_kept();
    return problem ? nullptr : std::shared_ptr<const void>(loaded, loaded->object());
}

}  // namespace

std::shared_ptr<const TableValue> TableValues::share(const ProcessType* type, ByteView message) {
    std::erase_if(shared_, [](const auto& known) { return known.expired(); });
    for (const auto& known : shared_) {
        if (auto value = known.lock(); value->type == type && value->message == message) return value;
    }
    auto value = std::make_shared<const TableValue>(TableValue{type, std::string(message)});
    shared_.push_back(value);
    return value;
}

const TableValue& TableValues::initial(const ProcessType& type) {
    TableValue& value = initial_[&type];
    value.type = &type;
    return value;
}

void TableValues::keep_initial_values_of(const std::function<bool(const Program&)>& is_in_use) {
    std::erase_if(initial_, [&](const auto& each) { return !is_in_use(*each.first->program); });
}

schema::Problem TableValues::decode(const TableValue& value, const void*& object) const {
    std::shared_ptr<const void>& decoded = value.decoded;
    if (!decoded && seal_ != nullptr) {
        decoded = seal_([&] {
            schema::Problem in_sealed_memory;  // Which goes with the failure, so the problem is found again below.
            return load(value, in_sealed_memory);
        });
    }
    schema::Problem problem;
    if (!decoded) decoded = load(value, problem);
    object = decoded.get();
    return problem;
}

}  // namespace tandem::runtime
