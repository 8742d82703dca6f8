// Keeps a module's globals and statics, and all that they allocated, as they were once it had loaded. Whatever changed
// there would pass from one process to the next, and no snapshot would hold it.
//
// That memory is read-only, so code that leaves it alone pays nothing. A write is let through and judged afterwards,
// because innocent code writes too, and undoes it: copying a const std::shared_ptr raises its count for a while.
#pragma once

#include "module/library.hpp"

namespace tandem {

// A LibraryOpener.
Library open_sealed(const std::filesystem::path& file);

// A Sealer, for a shared table, which all the processes of a node see too.
std::shared_ptr<const void> make_sealed(const std::function<std::shared_ptr<const void>()>& make);

// Runs code of the standard library that fills a cache inside a const object. What it writes counts as no change.
void fill_cache(const std::function<void()>& fill);

// The rest is safe in a signal handler.

[[nodiscard]] bool is_sealed(const void* address);
[[nodiscard]] bool is_module_code(const void* address);
[[nodiscard]] bool is_initialising_static();  // Or a table.

// After `instruction` has faulted on a sealed address: keeps a copy of the page, and makes it writable. False if too
// many are open already.
[[nodiscard]] bool unseal_page(void* address, const void* instruction);

// Restores and seals those pages. If one had been left changed, returns the instruction that first wrote to it.
[[nodiscard]] const void* reseal_pages();

}  // namespace tandem
