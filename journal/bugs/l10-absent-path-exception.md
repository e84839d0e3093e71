# L10: `download` and `stream` raised the wrong error for an absent path

**Found by.** The model tester `clients`.

**How it showed.** `InvalidRequestError` in place of `PathNotFoundError`.

**Cause.** A transfer's error had only a class and a message.

**Fix.** It carries the absent path, and the client converts it.

**Cost.** A program that caught `InvalidRequestError` there must catch the documented error.

**Test.** `clients/absent_path_has_wrong_exception.py`.
