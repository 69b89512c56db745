# A trader list took any second column for the rate

Found by a model that tested the clients. With the header `identity account`, separated by a space, `trader enroll` gave each trader its account number as the rate. With commas, the same list was refused.

Only the first word of a header without separators was read. A line with a second field is now refused unless the rest of that header is empty or names the rate.
The cost is that a list with rates under a title such as `Identity list` needs `# ` before the title.

Test: `cli.TestParseTraderList`.
