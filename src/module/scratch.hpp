// The memory behind abi::Calls::scratch, in which a TypeScript module keeps its engine from one event to the next.
#pragma once

#include <cstddef>

namespace tandem {

// The same block for every call on this thread, until one asks for more. Only the pages that are touched take memory.
void* thread_scratch(std::size_t size) noexcept;

}  // namespace tandem
