// Whatever the reader has chosen is in the page's address, after the #, so that
// a link shows a colleague the same view, and Back undoes a choice.

export const choices = () => new URLSearchParams(location.hash.slice(1));
export const chosen = (name) => choices().get(name);

// address returns this page's address with some choices changed. null removes one.
export function address(changes) {
  const wanted = choices();
  for (const [name, value] of Object.entries(changes)) value === null ? wanted.delete(name) : wanted.set(name, value);
  return `#${wanted}`;
}

export const toGroup = (group) => address({ group, machine: null });
export const toMachine = (machine) => address({ machine, group: null });
export const toFleet = () => address({ group: null, machine: null });
