// The values of shared tables that a node holds. Each is there once, however many shards and processes use it.
#pragma once

#include <map>
#include <memory>

#include "runtime/state/instance.hpp"

namespace tandem::runtime {

struct TableValue {
    const ProcessType* type = nullptr;  // Null if the running module cannot read it.
    std::string message;
    mutable std::shared_ptr<const void> decoded;  // When a handler first asks for it.
};

class TableValues {
public:
    explicit TableValues(Sealer seal) : seal_(seal) {}

    std::shared_ptr<const TableValue> share(const ProcessType* type, ByteView message);
    // For a table that has never been set. It has no message.
    const TableValue& initial(const ProcessType& type);
    // Between entries. An initial value keeps its module's code loaded.
    void keep_initial_values_of(const std::function<bool(const Program&)>& is_in_use);
    // Within a handler's step. Sets `object` to the decoded value.
    [[nodiscard]] schema::Problem decode(const TableValue& value, const void*& object) const;

private:
    Sealer seal_;
    std::vector<std::weak_ptr<const TableValue>> shared_;
    std::map<const ProcessType*, TableValue> initial_;
};

}  // namespace tandem::runtime
