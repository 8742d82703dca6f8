#include "runtime/all/table_values.hpp"

namespace tandem::runtime {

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

}  // namespace tandem::runtime
