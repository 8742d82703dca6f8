// The values of shared tables that a node holds. Each is there once, however many shards and processes use it.
#pragma once

#include <map>
#include <memory>

#include "runtime/state/instance.hpp"

namespace tandem::runtime {

struct TableValue {
    const ProcessType* type = nullptr;  // Null if the running module cannot read it.
    std::string message;
    mutable Instance object;  // Decoded when a handler first asks for it.
};

class TableValues {
public:
    std::shared_ptr<const TableValue> share(const ProcessType* type, ByteView message);
    // For a table that has never been set. It has no message.
    const TableValue& initial(const ProcessType& type);

private:
    std::vector<std::weak_ptr<const TableValue>> shared_;
    std::map<const ProcessType*, TableValue> initial_;
};

}  // namespace tandem::runtime
